package server_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// startWithFirstNodeCutOff gives a cluster whose n2 and n3 serve. The test reaches all three.
func startWithFirstNodeCutOff(t *testing.T) (*cluster, *faults.Network) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Nodes: 3, Advertise: network.Add})
	c.must(network.Err())
	c.save(c.dial(""))
	for _, other := range []int{1, 2} {
		network.Cut(0, other)
		network.Cut(other, 0)
	}
	c.awaitNote("n2 and n3 don't answer")
	return c, network
}

func TestRecoverRefusesToGiveUpNodesThatItReaches(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.fails("would be given up, but is running", "recover", "--accept-loss", "--addr", c.Addrs()[0])
	client := c.dial("")
	c.save(client)
	network.Heal(true)
	c.awaitSettled(3)
	c.verify(client)
}

// recoverOnFirstNode imitates an operator who can't reach n2 and n3 either, by leaving the command's check out.
func (c *cluster) recoverOnFirstNode() {
	c.recoverOnFirstNodeIf(func(shardmap.ShardID) bool { return true })
}

func (c *cluster) recoverOnFirstNodeIf(chosen func(shardmap.ShardID) bool) {
	survivor := c.Admin().At(c.Addrs()[0])
	plan, err := survivor.PlanRecovery(c.ctx())
	c.must(err)
	plan.Recoveries = slices.DeleteFunc(plan.Recoveries, func(r admin.Recovery) bool { return !chosen(r.Shard) })
	_, err = survivor.Recover(c.ctx(), plan)
	c.must(err)
}

func TestEventsSavedBesideARecoveryMakeTheirPeriodIncomplete(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	c.recoverOnFirstNode()

	// The events are saved after the recovery's own loss has ended, and stamped as far ahead as they may be.
	time.Sleep(api.MaxEarliness + 5*time.Second)
	c.addrs = all[1:]
	events, questions := c.nextRound(), make([]api.Question, cards)
	stamp := time.Now().Add(api.MaxEarliness - time.Second)
	for i := range events {
		events[i].Time = stamp
		questions[i] = api.Question{Entity: "card", Key: fmt.Sprint("c", i), Object: "attempts", Since: stamp}
	}
	_, err := c.dial("").Record(c.ctx(), events...)
	c.must(err)
	c.addrs = all

	network.Heal(true)
	c.await("one cluster", func(s *admin.Status) bool { return s.Condition == admin.Healthy })
	time.Sleep(time.Until(stamp))
	result, err := c.dial("").Check(c.ctx(), api.Check{Questions: questions})
	c.must(err)
	for i, a := range result.Answers {
		if a.Complete {
			t.Fatalf("card %d has %d of 1 acknowledged event, and the answer is complete", i, a.Value)
		}
	}
}

// The catalog hears of this recovery only when the cut ends, after the lost events.
func TestEventsSavedBesideARecoveryThatTheCatalogMissedAreMarkedAsLost(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group != shardmap.Catalog })

	// The events are stamped as far ahead as they may be, which is past the end of the recovery's own loss.
	time.Sleep(2 * time.Second)
	c.addrs = all[1:]
	events, stamp := c.nextRound(), time.Now().Add(api.MaxEarliness-time.Second)
	for i := range events {
		events[i].Time = stamp
	}
	_, err := c.dial("").Record(c.ctx(), events...)
	c.must(err)
	c.addrs = all

	network.Heal(true)
	c.awaitSettled(3)
	client := c.dial("")
	for shard := range shards {
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
			answer, err := client.Query(ctx, shard, new(codec.Inspection{Kind: codec.InspectLedger}).Query())
			if err != nil {
				return err
			}
			ledger, err := codec.ParseLedger(answer)
			if err == nil && !slices.ContainsFunc(ledger.Losses, func(l codec.Loss) bool { return l.Gap == codec.GapLoss && l.Contains(stamp.UnixMilli()) }) {
				err = fmt.Errorf("shard %d has lost events of %d, and its losses are %v", shard, stamp.UnixMilli(), ledger.Losses)
			}
			return err
		}))
	}
}

// The shards are idle until the cut ends, right after the lost events. Their logs are voided before the nodes next look at them.
func TestEventsSavedJustBeforeTheirLogIsVoidedAreMarkedAsLost(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	all := c.Addrs()
	c.addrs = all[1:]
	client := c.dial("")
	c.save(client)
	c.addrs = all
	c.recoverOnFirstNodeIf(func(group shardmap.ShardID) bool { return group != shardmap.Catalog })

	events, stamp := c.nextRound(), time.Now().Add(api.MaxEarliness-time.Second)
	for i := range events {
		events[i].Time = stamp
	}
	_, err := client.Record(c.ctx(), events...)
	c.must(err)
	network.Heal(true)
	for shard := range shards {
		c.must(c.awaitLoss(c.ctx(), shard, stamp))
	}
}
