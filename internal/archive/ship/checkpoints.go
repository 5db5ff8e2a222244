package ship

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// shipCheckpoints archives a checkpoint of each shard whose archived log has a gap, and of one whose last checkpoint is old, or precedes a request.
// Each try may write a checkpoint to the node's disk, so it waits while segments fail, and backs off after a failure of its own.
func (s *Shipper) shipCheckpoints(ctx context.Context) error {
	if s.failedSegments.Load() > 0 || time.Now().Before(s.nextCheckpointAt) {
		return nil
	}
	interval, losses := s.checkpointInterval().Milliseconds(), s.summary().Losses
	requestedAt := s.requestedAt.Load()
	isWithin := func(stamp, ms int64) bool { // a stamp is in the future after a clock was set back
		age := time.Now().UnixMilli() - stamp
		return max(age, -age) < ms && stamp >= requestedAt
	}
	for shard, sent := range s.dueForCheckpoint(func(stamp int64) bool { return !isWithin(stamp, interval) }) {
		if !s.mayWrite(ctx) || !s.owes(shard) {
			continue
		}
		suffices := func(b replica.Base) bool {
			return archive.PositionOf(b.Position).Reaches(sent.after) && isWithin(b.Stamp, interval/2)
		}
		c, bytes, err := s.timeline.PutChanges(ctx, func(out io.Writer, wants func(uint64) bool) error {
			return s.node.SendCheckpoint(ctx, shard, suffices, out, wants)
		})
		if err != nil {
			s.nextCheckpointAt = time.Now().Add(segmentInterval << min(s.failedCheckpoints, 6))
			s.failedCheckpoints++
			return fmt.Errorf("%v: %w", shard, err)
		}
		s.failedCheckpoints = 0
		s.bytes.Add(float64(bytes))
		s.noteCheckpoint(shard, sent, c, losses)
	}
	return nil
}

// readCheckpointRequest waits for a request's time to come, since no checkpoint could meet it before.
func (s *Shipper) readCheckpointRequest(ctx context.Context) error {
	if !s.mayWrite(ctx) {
		return nil
	}
	at, err := s.timeline.CheckpointsRequested(ctx)
	if at > time.Now().UnixMilli() {
		at = 0
	}
	s.requestedAt.Store(at)
	return err
}

// noteCheckpoint raises Whole only across a gap. A checkpoint may be ahead of the archived log, and a new primary that went on
// from there would leave a gap, which makes a standby load the shard again.
func (s *Shipper) noteCheckpoint(shard shardmap.ShardID, sent sentLog, c archive.Checkpoint, losses int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if losses != s.progress.Losses {
		return
	}
	news := ShardProgress{Checkpoint: c.At, CheckpointStamp: c.Stamp}
	if !s.progress.Shards[shard].joins(sent) {
		news.Whole = c.At
	}
	s.advance(shard, news)
}

// dueForCheckpoint picks at random, so that a shard whose checkpoint keeps failing holds up no other.
func (s *Shipper) dueForCheckpoint(isOld func(stamp int64) bool) map[shardmap.ShardID]sentLog {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := map[shardmap.ShardID]sentLog{}
	for shard, sent := range s.sent {
		p := s.progress.Shards[shard]
		if !p.joins(sent) || len(due) == 0 && isOld(p.CheckpointStamp) && p.Whole != p.Checkpoint {
			due[shard] = sent
		}
	}
	return due
}
