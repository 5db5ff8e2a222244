package archive

import (
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	requestsAtOnce = 32
	// A batch of segments ends at either limit.
	batchSegments, batchBytes = 512, 32 << 20
)

// ErrEnd ends a log. It is not io.EOF, which a failed request may wrap.
var ErrEnd = errors.New("the end of the archived log")

// LogReader reads the segments of all nodes, in the order of their times.
type LogReader struct {
	timeline     Timeline
	from         int64
	nodes        map[string]*nodeLog // by folder
	onUnreadable func(error)         // is told of each segment that is skipped
	skips        func(shardmap.NodeID) bool

	// Catalog is the newest version that a segment has named.
	Catalog CatalogName
}

type nodeLog struct {
	listedUpTo string
	unread     []bucket.Object
	hasMore    bool
}

// ReadLog returns a reader of the segments that may have entries with a stamp of from or later. Call Refresh first.
func (t Timeline) ReadLog(from int64, onUnreadable func(error)) *LogReader {
	return &LogReader{timeline: t, from: from, nodes: map[string]*nodeLog{}, onUnreadable: onUnreadable}
}

// Refresh makes Next go on to the segments that have been written by now.
func (r *LogReader) Refresh(ctx context.Context) error {
	folders, err := r.timeline.archive.folders(ctx, r.timeline.logFolder())
	for _, folder := range folders {
		if r.skips != nil && r.skips(writerOf(folder)) {
			continue
		}
		if r.nodes[folder] == nil {
			from := r.from
			if hasEra(folder) && IsInTheFuture(from) { // that stamp is from before the clocks were set back
				from = 0
			}
			r.nodes[folder] = &nodeLog{listedUpTo: segmentName(folder, max(from-1, 0))}
		}
		r.nodes[folder].hasMore = true
	}
	return err
}

// Next returns the runs of the next few segments, or ErrEnd. After any other error, the reader may have passed over some.
func (r *LogReader) Next(ctx context.Context) ([]Run, error) {
	if err := r.listMore(ctx); err != nil {
		return nil, err
	}
	names := r.takeBatch()
	if len(names) == 0 {
		return nil, ErrEnd
	}
	runs, catalogs, errs := make([][]Run, len(names)), make([]CatalogName, len(names)), make([]error, len(names))
	var reads errgroup.Group
	reads.SetLimit(requestsAtOnce)
	for i, name := range names {
		reads.Go(func() error {
			if catalogs[i], runs[i], errs[i] = r.timeline.archive.segment(ctx, name); errors.Is(errs[i], ErrUnreadable) {
				return nil
			}
			return errs[i]
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, err := range errs {
		if err != nil {
			r.onUnreadable(err)
		}
	}
	r.Catalog = slices.Max(append(slices.DeleteFunc(catalogs, r.timeline.hidesCatalog), r.Catalog))
	return slices.DeleteFunc(slices.Concat(runs...), func(run Run) bool { return r.timeline.hidesBranch(run.Shard, run.After.Branch) }), nil
}

func (r *LogReader) listMore(ctx context.Context) error {
	var lists errgroup.Group
	lists.SetLimit(requestsAtOnce)
	for folder, n := range r.nodes {
		if len(n.unread) == 0 && n.hasMore {
			lists.Go(func() (err error) {
				if n.unread, n.hasMore, err = r.timeline.archive.list(ctx, folder, n.listedUpTo); len(n.unread) > 0 {
					n.listedUpTo = n.unread[len(n.unread)-1].Name
				}
				return err
			})
		}
	}
	return lists.Wait()
}

// takeBatch stops at the end of a page of any node's listing, since that node's next segment may be the earliest.
func (r *LogReader) takeBatch() (names []string) {
	for size := int64(0); len(names) < batchSegments && size < batchBytes; {
		var earliest *nodeLog
		for _, n := range r.nodes {
			if len(n.unread) == 0 && n.hasMore {
				return names
			}
			if len(n.unread) > 0 && (earliest == nil || path.Base(n.unread[0].Name) < path.Base(earliest.unread[0].Name)) {
				earliest = n
			}
		}
		if earliest == nil {
			break
		}
		names, size = append(names, earliest.unread[0].Name), size+earliest.unread[0].Bytes
		earliest.unread = earliest.unread[1:]
	}
	return names
}
