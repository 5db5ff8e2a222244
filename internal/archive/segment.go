package archive

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A segment is one object of the log. It holds the new entries of all the shards that a node leads, so the number of requests
// doesn't depend on the number of shards.
//
//	segment  | name of the newest catalog that the writer knows to be archived | run | run | ... |
//	run      | shard | position before the first entry | length | stamp, entry | stamp, entry | ... |

// MaxEntryBytes is the largest entry that a follower can send to a shard. It leaves room for the command around the entry.
const MaxEntryBytes = client.MaxCallBytes - 64

// OpeningEntry stands for the entry that opened a promoted shard, and changes nothing if it is replayed. A log that begins with it
// lacks nothing since the promotion.
var OpeningEntry = codec.AppendCommand(nil, codec.Follow{Action: codec.StopFollowing}.Command())

// Run is a stretch of one shard's committed log.
type Run struct {
	Shard int
	// After is the position before the first entry.
	After codec.LogPosition
	// Entries is for codec.StampedEntries.
	Entries []byte
}

// Segment is being built for PutSegment.
type Segment []byte

// Reset empties the segment.
func (s *Segment) Reset(catalog CatalogName) { *s = codec.AppendBytes((*s)[:0], []byte(catalog)) }

// Add adds a run, whose entries may be in several pieces.
func (s *Segment) Add(shard int, after codec.LogPosition, pieces ...[]byte) {
	var size uint64
	for _, piece := range pieces {
		size += uint64(len(piece))
	}
	*s = varint.Append(after.AppendTo(varint.Append(*s, uint64(shard))), size)
	for _, piece := range pieces {
		*s = append(*s, piece...)
	}
}

func (t Timeline) logFolder() string { return t.folder() + "log/" }

// segmentName starts a new folder every 1,000 seconds, which keeps a file system's directories small.
func segmentName(nodeFolder string, at int64) string {
	return fmt.Sprintf("%s%07d/%013d", nodeFolder, at/1_000_000, at)
}

// PutSegment writes a node's segment. Its time must be after that of the node's last one, and no earlier than any of its stamps.
func (t Timeline) PutSegment(ctx context.Context, node LogWriter, at int64, s Segment) error {
	return t.archive.put(ctx, segmentName(t.nodeFolder(node), at), s)
}

// LogWriter names one of a node's folders of segments. The node takes another era when its clock has been set back.
type LogWriter struct {
	Node shardmap.NodeID
	Era  int
}

func (t Timeline) nodeFolder(w LogWriter) string {
	if w.Era > 0 {
		return fmt.Sprintf("%s%05d-%d/", t.logFolder(), w.Node, w.Era)
	}
	return fmt.Sprintf("%s%05d/", t.logFolder(), w.Node)
}

// writerOf gives 0 for a folder whose name is malformed.
func writerOf(folder string) (node shardmap.NodeID) {
	_, _ = fmt.Sscanf(path.Base(folder), "%d", &node)
	return node
}

func hasEra(folder string) bool { return strings.Contains(path.Base(folder), "-") }

// IsInTheFuture reports whether a time is further ahead than the skew between right clocks explains.
func IsInTheFuture(ms int64) bool { return time.Until(time.UnixMilli(ms)) > 10*time.Second }

// LastSegmentAfter returns the latest time on the first page of a node's segments after a time, or 0 if there are none.
func (t Timeline) LastSegmentAfter(ctx context.Context, node LogWriter, after int64) (last int64, _ error) {
	objects, _, err := t.archive.list(ctx, t.nodeFolder(node), segmentName(t.nodeFolder(node), after))
	if len(objects) > 0 {
		last, _ = strconv.ParseInt(path.Base(objects[len(objects)-1].Name), 10, 64) // a malformed name has time 0
	}
	return last, err
}

// FindSegments looks for a node's segments of these times, which must rise. It makes one request, and returns how many of the
// first times that has covered. It fails with ErrUnreadable if one of those is missing.
func (t Timeline) FindSegments(ctx context.Context, node LogWriter, times []int64) (found int, _ error) {
	folder := t.nodeFolder(node)
	objects, more, err := t.archive.list(ctx, folder, segmentName(folder, times[0]-1))
	if err != nil {
		return 0, err
	}
	for i, at := range times {
		name := segmentName(folder, at)
		for len(objects) > 0 && objects[0].Name < name {
			objects = objects[1:]
		}
		if len(objects) == 0 && more {
			return i, nil
		} else if len(objects) == 0 || objects[0].Name != name {
			return i, unreadable(name)
		}
	}
	return len(times), nil
}

func (a *Archive) segment(ctx context.Context, name string) (_ CatalogName, runs []Run, _ error) {
	data, err := a.get(ctx, name)
	if err != nil {
		return "", nil, err
	}
	r := codec.NewReader(data)
	catalog := CatalogName(r.Bytes())
	for r.More() {
		runs = append(runs, Run{r.Int(int(shardmap.Catalog)), r.LogPosition(), r.Bytes()})
	}
	if !r.Done() {
		return "", nil, unreadable(name)
	}
	return catalog, runs, nil
}
