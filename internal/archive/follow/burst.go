package follow

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

var errFull = api.Errorf(api.CodeOverloaded, "a node's memory is full, and the archive has no later checkpoints that fit; restart the nodes with more --memory")

// fullness is what a follower remembers from when it finds its standby full until it has caught up.
type fullness struct {
	// askedAt is the time of the last request for checkpoints, in Unix milliseconds. It is 0 before the first.
	askedAt int64
	// askBelow is the share of a node's budget to which the first region's reported memory must fall before the next request.
	askBelow float64
	// listedAt is when the follower last looked for checkpoints in vain, which takes two requests to the archive for each shard.
	listedAt time.Time
}

// catchUpPastBursts is CatchUp, but frees a standby that a passing burst has filled. A full node replays nothing, and only a replay
// makes data expire. So once the newest checkpoints fit with room to spare, the shards skip to those.
//
// A promotion and the standby's own process may do this at once. So it fails only if a node is still full after a round that failed, or found nothing to do.
func (c *Cluster) catchUpPastBursts(ctx context.Context) error {
	if !c.isStandby {
		return c.CatchUp(ctx)
	}
	for {
		if err := c.catchUpUntilFull(ctx); err != errFull { //nolint:errorlint // errors.Is matches every error with the same code
			if err == nil {
				c.full = fullness{}
			}
			return err
		}
		if hasActed, err := c.makeRoom(ctx); (err != nil || !hasActed) && c.isFull(ctx) {
			return errors.Join(errFull, err)
		}
	}
}

// catchUpUntilFull ends with errFull as soon as a node is full. The client would otherwise retry that node's refusals until its timeout.
func (c *Cluster) catchUpUntilFull(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		for retry.Sleep(ctx, reportInterval) {
			if c.isFull(ctx) {
				cancel(errFull)
			}
		}
	})
	err := c.CatchUp(ctx)
	if err != nil && context.Cause(ctx) == errFull { //nolint:errorlint // as above
		return errFull
	}
	return err
}

func isFull(n admin.NodeStatus) bool { return n.MemoryFull }

func (c *Cluster) isFull(ctx context.Context) bool { return slices.ContainsFunc(c.nodes(ctx), isFull) }

// makeRoom skips to later checkpoints that fit, or else asks for new ones if those might. It reports whether it has done either.
func (c *Cluster) makeRoom(ctx context.Context) (hasActed bool, _ error) {
	nodes := c.nodes(ctx)
	if !slices.ContainsFunc(nodes, isFull) {
		return false, nil
	}
	if time.Since(c.full.listedAt) > requestTimeout {
		later, err := c.laterCheckpointsThatFit(ctx, nodes)
		if err != nil {
			return false, err
		} else if len(later) > 0 {
			return true, c.skipTo(ctx, later)
		}
		c.full.listedAt = time.Now()
	}
	askBelow := 1.0
	if c.full.askedAt != 0 {
		share, err := c.reportedShare(ctx, nodes)
		if err != nil || share > c.full.askBelow {
			return false, err
		}
		// Checkpoints are smaller than their shards, by a factor that only a request shows. This takes six requests at most to reach a share that is sure to fit.
		askBelow = max(share*7/8, maxCheckpointShare)
	}
	c.full = fullness{askedAt: time.Now().UnixMilli(), askBelow: askBelow}
	return true, c.requestCheckpoints(ctx)
}

// reportedShare returns largestShare for the memory that the first region's shards take, or infinity unless it has reported them all
// since the last request for checkpoints. It asks for new reports.
func (c *Cluster) reportedShare(ctx context.Context, nodes []admin.NodeStatus) (float64, error) {
	reported, err := c.timeline.ReportedSizes(ctx, c.full.askedAt)
	if err = errors.Join(err, c.timeline.RequestSizes(ctx, time.Now().UnixMilli())); err != nil || len(reported) < c.archivedShards {
		return math.Inf(1), err
	}
	return c.largestShare(nodes, func(shard int) int64 { return reported[c.shards[shard].parent] }), nil
}

// largestShare returns the most of its budget that any node would need for shards whose archived ones have these sizes.
func (c *Cluster) largestShare(nodes []admin.NodeStatus, size func(shard int) int64) (largest float64) {
	for _, n := range nodes {
		var needed int64
		for number, group := range c.Client.Map().Shards {
			if group.Holds(n.ID) {
				needed += c.partOf(size(number))
			}
		}
		largest = max(largest, float64(needed)/float64(n.MemoryBudget))
	}
	return largest
}

// requestCheckpoints asks the first region for new ones, and waits while they keep coming. That region may be gone.
func (c *Cluster) requestCheckpoints(ctx context.Context) error {
	asked := time.Now()
	if err := c.timeline.RequestCheckpoints(ctx, asked.UnixMilli()); err != nil {
		return err
	}
	for left, lastCame := c.archivedShards, asked; left > 0 && time.Since(lastCame) < 3*archive.CheckpointRequestPoll && retry.Sleep(ctx, reportInterval); {
		checkpoints, err := checkpointsOf(ctx, c.timeline)
		if err != nil {
			return err
		}
		old := slices.DeleteFunc(checkpoints, func(all []archive.Checkpoint) bool { return len(all) > 0 && all[len(all)-1].Stamp >= asked.UnixMilli() })
		if len(old) < left {
			left, lastCame = len(old), time.Now()
		}
	}
	return ctx.Err()
}

// skipTo reloads one more shard on each full node at a time. Their pages wait until that has made room. Then it reloads the others,
// which would otherwise replay the rest of the burst.
func (c *Cluster) skipTo(ctx context.Context, later map[*shard]archive.Checkpoint) error {
	var reloads errgroup.Group
	for left := -1; left != len(later) && retry.Sleep(ctx, pollInterval); {
		left = len(later)
		for _, n := range c.nodes(ctx) {
			for s, checkpoint := range later {
				if n.MemoryFull && c.Client.Map().Shards[s.number].Holds(n.ID) {
					delete(later, s)
					reloads.Go(func() error { return unlessOvertaken(c.reload(ctx, s, checkpoint)) })
					break
				}
			}
		}
	}
	if err := reloads.Wait(); err != nil {
		return err
	}
	return c.each(ctx, reloadsAtOnce, func(ctx context.Context, s *shard) error {
		if checkpoint, found := later[s]; found {
			return unlessOvertaken(c.reload(ctx, s, checkpoint))
		}
		return nil
	})
}

func unlessOvertaken(err error) error {
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

// nodes returns those that answer.
func (c *Cluster) nodes(ctx context.Context) []admin.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	status, err := c.admin.FreshStatus(ctx)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(status.Nodes, func(n admin.NodeStatus) bool { return !n.Up || n.Starting })
}

// maxCheckpointShare of a node's budget leaves a wide margin. A shard needs more memory than its checkpoint's size, and one that didn't fit would stay empty.
const maxCheckpointShare = 0.5

// laterCheckpointsThatFit returns none unless the newest checkpoints take at most maxCheckpointShare of each node's budget.
func (c *Cluster) laterCheckpointsThatFit(ctx context.Context, nodes []admin.NodeStatus) (map[*shard]archive.Checkpoint, error) {
	newest, sizes := make([]archive.Checkpoint, len(c.shards)), make([]int64, len(c.shards))
	if err := c.each(ctx, loadsAtOnce, func(ctx context.Context, s *shard) (err error) {
		if newest[s.number], err = c.newestCheckpoint(ctx, s); err == nil {
			_, sizes[s.number], err = c.timeline.OpenCheckpoint(ctx, newest[s.number])
		}
		return errors.Join(err, c.inspect(ctx, s))
	}); err != nil {
		return nil, err
	}
	if c.largestShare(nodes, func(shard int) int64 { return sizes[shard] }) > maxCheckpointShare {
		return nil, nil
	}
	later := map[*shard]archive.Checkpoint{}
	for _, s := range c.shards {
		if s.Phase == codec.PhaseFollowing && newest[s.number].At.Compare(s.At) > 0 {
			later[s] = newest[s.number]
		}
	}
	return later, nil
}
