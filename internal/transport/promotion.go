package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A cluster's own nodes can't be relied on for the news that a standby has replaced them: they may be cut off, and still serving. So
// a client of an archived cluster also asks the configured addresses that aren't the cluster's. A standby refuses until it is promoted.

// promotionPoll is how often a client asks one such address, and the longest that Dial waits for them all.
const promotionPoll = time.Second

// checkForPromotion runs in Dial, so that a client which starts after a promotion never uses the replaced cluster.
func (d *directory) checkForPromotion(ctx context.Context) {
	if len(d.archived) == 0 {
		return
	}
	ctx, cancel := withHalfTheTime(ctx, promotionPoll)
	defer cancel()
	var asking sync.WaitGroup
	for _, addr := range d.possibleStandbys() {
		asking.Go(func() {
			if d.askStandby(ctx, addr) {
				cancel()
			}
		})
	}
	asking.Wait()
}

func (c *Client) watchForPromotion() {
	d, ctx := c.directory, c.lifetime
	select {
	case <-d.archived:
	case <-ctx.Done():
		return
	}
	for turn := rand.IntN(len(d.seeds)); retry.Sleep(ctx, promotionPoll); turn++ {
		others := d.possibleStandbys()
		attempt, cancel := context.WithTimeout(ctx, refreshTimeout)
		if len(others) > 0 && d.askStandby(attempt, others[turn%len(others)]) {
			c.lock(now()) // the step takes the new view
			c.unlock(thisGoroutine)
		}
		cancel()
	}
}

// FollowPromotion moves a client that wasn't given its addresses to a promoted cluster. It tries until the context ends.
func (c *Client) FollowPromotion(ctx context.Context, promoted *shardmap.Map) error {
	var addrs []string
	for _, n := range promoted.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return retry.Until(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_, err := retry.AnyOf(ctx, addrs, func(ctx context.Context, addr string) (struct{}, error) {
			if !c.directory.askStandby(ctx, addr) && !c.Map().Continues(promoted.Lineage()) {
				return struct{}{}, api.Errorf(api.CodeUnavailable, "%s gave no map of the promoted cluster", addr)
			}
			return struct{}{}, nil
		})
		c.lock(now()) // the step takes the new view
		c.unlock(thisGoroutine)
		return err
	})
}

func (d *directory) possibleStandbys() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(d.seeds))), func(addr string) bool {
		until, isAlias := d.aliases.Load(addr)
		return isAlias && now() < until.(flow.Instant) || slices.ContainsFunc(d.view().Nodes, func(n shardmap.Node) bool { return n.Addr == addr })
	})
}

// askStandby reports whether the client has moved to another lineage.
func (d *directory) askStandby(ctx context.Context, addr string) (moved bool) {
	before := d.view().Lineage()
	_, err := d.fetchFrom(ctx, addr)
	if moved = d.view().Lineage() != before; moved {
		d.aliases.Clear()
		d.firstSource.Store(&addr)
	} else if err == nil {
		d.aliases.Store(addr, now()+RoutineRefreshGap)
	}
	return moved
}
