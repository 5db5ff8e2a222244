// Package follow builds a cluster from an archive. A restore, a standby and a promotion are one procedure:
//
//  1. Create a closed cluster with the archived one's secret, in a new lineage. It has the same number of shards, or more (doubling.go).
//  2. Have each shard load a checkpoint, and then replay the archived log after it. A standby goes on doing this.
//  3. Open the shards, each of which notes the time since its last entry as lost unless that was a seal, and then the cluster.
//
// The shards know how far they are, so any step may be interrupted, and be taken up by another process.
package follow

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// loadsAtOnce and replaysAtOnce are numbers of shards. Each waits for a commit after every command.
	loadsAtOnce, replaysAtOnce = 32, 512
	reloadsAtOnce              = 4
	replayBytes                = 256 << 10
)

// Newest is the time of a restore that takes all that the archive has.
const Newest = math.MaxInt64

// ErrNoCheckpoint means that the archive can't restore some shard at all.
var ErrNoCheckpoint = errors.New("the archive has no whole checkpoint of it")

// errOvertaken means that another process has moved a shard.
var errOvertaken = errors.New("another process is loading the shard too")

// Shards is what a Follower needs of a transport.Client.
type Shards interface {
	Shards() int
	Query(ctx context.Context, shard int, query []byte) ([]byte, error)
	Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error)
}

// Follower brings a cluster's shards up to date with a timeline.
type Follower struct {
	source   *Source
	timeline archive.Timeline
	cluster  Shards
	shards   []*shard
	// archivedShards is how many the timeline has.
	archivedShards int
	log            *archive.LogReader  // nil if it must start again
	catalog        archive.CatalogName // the newest that the log has named
	// erasuresFrom is 0, or the stamp from which the log has every erasure that some shard lacks a part of.
	erasuresFrom int64
	// beforeAdvance runs after the follower has found something newer for a shard, and before it sends that.
	beforeAdvance func(context.Context) error
	// mayLoseArchive says that the cluster is a standby, which may have to open without the archive.
	mayLoseArchive bool
	// sealedFor is the standby whose seals let shards open with no gap, or 0.
	sealedFor uint64
	// onRuns, if set, sees the log before the shards do.
	onRuns func([]archive.Run)
	// reloads bounds the checkpoints that wait in temporary files.
	reloads *semaphore.Weighted
}

type shard struct {
	number int
	parent int // the archived shard that it follows
	codec.FollowState
	// beyondGap is the furthest place at which the log goes on without joining the shard's.
	beyondGap codec.LogPosition
	// checkpointed is the position of the shard's newest checkpoint, when the follower last listed them.
	checkpointed codec.LogPosition
	// rereadAt is where the shard was when a gap last made the follower read the log again. A listing can miss a new segment.
	rereadAt codec.LogPosition
	// archived is the furthest entry up to the shard's position that the follower has seen in the archive.
	archived archive.LogEnd
	// needsLog says that the reader may have passed the shard's next entries, and isDone that an entry after the wanted time has come.
	needsLog, isDone bool
	unreadable       []uint64 // checkpoints
}

func newShards(count int) (shards []*shard) {
	for number := range count {
		shards = append(shards, &shard{number: number, parent: number})
	}
	return shards
}

func (s *shard) hasGap() bool {
	return s.Phase == codec.PhaseFollowing && s.beyondGap.Compare(s.At) > 0
}

// CatchUp gives each shard all of its history that the archive has by now, up to a gap that no later checkpoint closes.
func (f *Follower) CatchUp(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			f.log = nil
		}
	}()
	if f.log == nil {
		if err := f.each(ctx, replaysAtOnce, f.inspect); err != nil {
			return err
		}
	}
	for first := true; ; first = false {
		if err := f.each(ctx, loadsAtOnce, f.loadIfNeeded); err != nil {
			return err
		}
		if !f.rewind() && !first {
			return nil
		}
		if err := f.each(ctx, loadsAtOnce, f.noteCheckpoints); err != nil {
			return err
		}
		if err := f.replayLog(ctx); err != nil {
			return err
		}
		if err := f.checkHistories(); err != nil {
			return err
		}
	}
}

func (f *Follower) each(ctx context.Context, atOnce int, work func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, s := range f.shards {
		group.Go(func() error {
			if err := work(ctx, s); err != nil {
				return fmt.Errorf("shard %d: %w", s.number, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (f *Follower) stateOf(ctx context.Context, s *shard) (codec.FollowState, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	answer, err := f.cluster.Query(ctx, s.number, codec.FollowQuery())
	if err != nil {
		return codec.FollowState{}, err
	}
	return codec.ParseFollowState(answer)
}

func (f *Follower) inspect(ctx context.Context, s *shard) error {
	state, err := f.stateOf(ctx, s)
	if err == nil {
		s.FollowState = state
	}
	s.needsLog, s.isDone = true, false
	return err
}

// send fails with errOvertaken, and has then read the shard's state again, if that was not as the follower thought.
func (f *Follower) send(ctx context.Context, s *shard, command codec.Follow) error {
	outcomes, err := f.cluster.Submit(ctx, s.number, command.Command())
	switch {
	case err != nil:
		return err
	case outcomes[0] == codec.Overtaken:
		if err := f.inspect(ctx, s); err != nil {
			return err
		}
		return errOvertaken
	case !outcomes[0].OK():
		return outcomes[0].Err()
	}
	f.source.Bytes.Add(int64(len(command.Data)))
	return nil
}

// loadIfNeeded loads the newest whole checkpoint into a shard that has none, or whose log has a gap.
func (f *Follower) loadIfNeeded(ctx context.Context, s *shard) error {
	if s.hasGap() && s.rereadAt != s.At {
		s.rereadAt, s.needsLog = s.At, true
		return nil
	}
	for s.Phase < codec.PhaseFollowing || s.hasGap() {
		c, err := f.newestCheckpoint(ctx, s)
		if s.Phase == codec.PhaseFollowing && (errors.Is(err, ErrNoCheckpoint) || err == nil && c.At.Compare(s.At) <= 0) {
			return nil
		}
		if err == nil {
			err = f.beforeAdvance(ctx)
		}
		if err != nil {
			return err
		}
		resumes := s.Phase == codec.PhaseLoading && s.Checkpoint == c.ID
		if err = f.load(ctx, s, c, resumes); resumes && retry.IsFinalRefusal(err) {
			err = f.load(ctx, s, c, false) // a shard that has refused one page refuses the rest, even after an upgrade
		}
		if errors.Is(err, archive.ErrUnreadable) {
			f.source.onUnreadable(err)
			s.unreadable = append(s.unreadable, c.ID)
		} else if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
	return nil
}

func (f *Follower) newestCheckpoint(ctx context.Context, s *shard) (archive.Checkpoint, error) {
	all, err := f.timeline.Checkpoints(ctx, s.parent)
	if err != nil {
		return archive.Checkpoint{}, err
	}
	for _, c := range slices.Backward(all) {
		if c.Stamp <= f.source.until && !slices.Contains(s.unreadable, c.ID) {
			s.checkpointed = all[len(all)-1].At
			return c, nil
		}
	}
	return archive.Checkpoint{}, f.source.errNoCheckpoint(all)
}

// load replaces a shard's contents only once it has the whole checkpoint, so an archive that fails meanwhile costs the shard nothing.
func (f *Follower) load(ctx context.Context, s *shard, c archive.Checkpoint, resumes bool) error {
	if s.Phase != codec.PhaseFollowing {
		stream, _, err := f.timeline.OpenCheckpoint(ctx, c)
		if err != nil {
			return err
		}
		return f.sendCheckpoint(ctx, s, c, stream, resumes)
	}
	if err := f.reloads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.reloads.Release(1)
	return f.reload(ctx, s, c)
}

func (f *Follower) reload(ctx context.Context, s *shard, c archive.Checkpoint) error {
	stream, err := f.timeline.DownloadCheckpoint(ctx, c)
	if err != nil {
		return err
	}
	defer stream.Close()
	return f.sendCheckpoint(ctx, s, c, stream, false)
}

func (f *Follower) sendCheckpoint(ctx context.Context, s *shard, c archive.Checkpoint, stream io.Reader, resumes bool) error {
	pages, err := checkpoint.NewStreamReader(bufio.NewReader(stream), f.timeline.Cluster)
	if err != nil {
		return err
	}
	if !resumes {
		if err := f.send(ctx, s, codec.Follow{Action: codec.BeginCheckpoint, Checkpoint: c.ID, Number: s.Checkpoint, At: c.At}); err != nil {
			return err
		}
		s.FollowState = codec.FollowState{Phase: codec.PhaseLoading, Checkpoint: c.ID, At: c.At}
	}
	var turn archive.DataTurn
	defer turn.End()
	for number := uint64(0); ; number++ {
		page, err := pages.Next()
		if err == io.EOF { //nolint:errorlint // a failed request may wrap io.EOF too
			break
		}
		if pages.Attachment() != 0 {
			turn.Await(ctx)
		}
		if err == nil && number >= s.Pages {
			err = f.send(ctx, s, codec.Follow{Action: codec.LoadPage, Checkpoint: c.ID, Number: number, Data: page})
		}
		if err != nil {
			return err
		}
	}
	if err := f.send(ctx, s, codec.Follow{Action: codec.EndCheckpoint, Checkpoint: c.ID}); err != nil {
		return err
	}
	return f.inspect(ctx, s)
}

// rewind starts the log again where the shards need it, and reports whether any did.
func (f *Follower) rewind() bool {
	needed := f.log == nil
	for _, s := range f.shards {
		needed = needed || s.needsLog
		s.needsLog, s.isDone = false, s.isDone && !s.needsLog
	}
	if needed {
		f.log = f.timeline.ReadLog(f.Status().Oldest, f.source.onUnreadable)
	}
	return needed
}

func (f *Follower) replayLog(ctx context.Context) error {
	if err := f.log.Refresh(ctx); err != nil {
		return err
	}
	for slices.ContainsFunc(f.shards, func(s *shard) bool { return s.Phase == codec.PhaseFollowing && !s.isDone }) {
		runs, err := f.log.Next(ctx)
		if errors.Is(err, archive.ErrEnd) {
			return nil
		} else if err != nil {
			return err
		}
		f.catalog = max(f.catalog, f.log.Catalog)
		if err := f.beforeAdvance(ctx); err != nil {
			return err
		}
		if f.onRuns != nil {
			f.onRuns(runs)
		}
		slowest := max(f.Status().Oldest-clockSkewMs, 0)
		byShard := map[int][]archive.Run{}
		for _, run := range runs {
			byShard[run.Shard] = append(byShard[run.Shard], run)
		}
		for _, runs := range byShard {
			slices.SortStableFunc(runs, func(a, b archive.Run) int { return a.After.Compare(b.After) })
		}
		if err := f.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
			err := f.resendErasures(ctx, s, byShard[s.parent], slowest)
			if err == nil {
				err = f.replay(ctx, s, byShard[s.parent], slowest)
			}
			return unlessOvertaken(err)
		}); err != nil {
			return err
		}
	}
	return nil
}

// replay sends a shard the entries that continue its log, of runs that are in order. Every shard has passed the stamp slowest.
func (f *Follower) replay(ctx context.Context, s *shard, runs []archive.Run, slowest int64) error {
	if s.Phase != codec.PhaseFollowing {
		return nil
	}
	next, command := s.FollowState, codec.Follow{Action: codec.Replay, Number: uint64(slowest), At: s.At}
	flush := func() error {
		if len(command.Data) == 0 {
			return nil
		}
		if err := f.send(ctx, s, command); err != nil {
			return err
		}
		s.FollowState, command.At, command.Data = next, next.At, command.Data[:0]
		s.noteArchived(next.At, next.Stamp)
		return nil
	}
	for _, run := range runs {
		// After a recovery, nodes that were given up may go on with the old branch.
		joins := next.At.Reaches(run.After) && run.After.Branch >= s.beyondGap.Branch
		if !joins && !s.isDone && run.After.Compare(s.beyondGap) > 0 {
			s.beyondGap = run.After
		}
		index := run.After.Index
		for stamp, entry := range codec.StampedEntries(run.Entries) {
			index++
			s.isDone = s.isDone || stamp > f.source.until && index > next.At.Index // stamps before a rewind may be later
			if stamp > f.source.until {
				continue
			}
			s.noteArchived(codec.LogPosition{Branch: run.After.Branch, Index: index}, stamp)
			if !joins || index != next.At.Index+1 || s.isContradicted() {
				continue
			}
			if len(entry) > archive.MaxEntryBytes { // the shard must wait for a checkpoint that has it
				s.beyondGap = codec.LogPosition{Branch: run.After.Branch, Index: max(index, s.beyondGap.Index)}
				break
			}
			if len(command.Data)+len(entry) > replayBytes {
				if err := flush(); err != nil {
					return err
				}
			}
			command.Data, next.At.Index, next.Stamp = codec.AppendStamped(command.Data, stamp, entry), index, stamp
		}
	}
	return flush()
}

// Stop opens every shard.
func (f *Follower) Stop(ctx context.Context) error {
	return f.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		return f.send(ctx, s, codec.Follow{Action: codec.StopFollowing, Number: f.sealedFor})
	})
}

// Status says how far the shards are.
type Status struct {
	// Oldest and Latest bound the stamps of the last entries of the shards that follow.
	Oldest, Latest int64
	// Gaps lists the shards that stop before the archived log does.
	Gaps []Gap
	// Open counts the shards that have stopped following.
	Open int
}

// Gap says that the archive lacks a shard's entries after a stamp.
type Gap struct {
	Shard int
	After int64
}

// Status is as of the last CatchUp.
func (f *Follower) Status() Status {
	status := Status{Oldest: Newest}
	for _, s := range f.shards {
		if s.Phase == codec.PhaseOpen {
			status.Open++
			continue
		}
		status.Oldest, status.Latest = min(status.Oldest, s.Stamp), max(status.Latest, s.Stamp)
		if s.hasGap() || !s.isDone && s.checkpointed.Compare(s.At) > 0 {
			status.Gaps = append(status.Gaps, Gap{s.number, s.Stamp})
		}
	}
	status.Oldest = min(status.Oldest, status.Latest)
	return status
}
