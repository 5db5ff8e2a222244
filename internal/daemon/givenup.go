package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A node that a recovery has given up may only have been cut off, and have gone on acknowledging events. Once it sees the
// recovered cluster's map, it stops its data plane, has every shard mark those events' period as lost, and bars its directory.

// leaveRecoveredCluster runs after the data plane has stopped, and returns the error that ends the process. The recovered map is saved
// before the report, so a node that is interrupted never serves again, whatever it can reach at its next start. It only reports again.
func (m *member) leaveRecoveredCluster(ctx context.Context, recovered *shardmap.Map) error {
	own := m.latest.Load()
	if lost := lostPeriod(recovered, own, m.id, m.node.LastStamp()); !lost.Empty() {
		if err := errors.Join(m.dir.require(codec.RulesV6), m.saveBarred(identity{Self: m.id, Map: own, Successor: recovered})); err != nil {
			m.log.Error("the directory doesn't record that this node was given up; empty it before the node starts again", "error", err)
		}
		m.log.Warn("this node went on after a recovery or a promotion gave it up, and has stopped; waiting until every shard has marked that period as lost",
			"from", time.UnixMilli(lost.From).UTC(), "to", time.UnixMilli(lost.To).UTC())
		if err := m.tellEveryShard(ctx, recovered, lossReport(lost, own, recovered)); err != nil {
			return fmt.Errorf("some shards don't know that this node's last events are lost; start it again to tell them: %w", err)
		}
	}
	since, _ := recovered.GivesUp(m.id, own)
	barred := identity{Self: m.id, Map: barring(own, m.id, since)}
	err := errors.Join(m.dir.require(recovered.Rules), m.saveBarred(barred))
	if err == nil && m.config.Archive != nil && recovered.WasPromotedFrom(own.Lineage()) {
		m.reportStop(ctx, own, recovered)
	}
	return errors.Join(m.errBarred(&barred), err)
}

func (m *member) saveBarred(barred identity) error {
	if m.config.Archive != nil {
		barred.FormerArchive = m.config.Archive.String()
	}
	return m.dir.save(barred)
}

// barring returns a copy of a node's own map by which it has been given up since a time. A time of 0 lifts the bar.
func barring(own *shardmap.Map, id shardmap.NodeID, since int64) *shardmap.Map {
	barred := own.Clone()
	self, _ := barred.Node(id)
	self.GivenUpAt = since
	barred.SetNode(self)
	return barred
}

// lostPeriod covers the times of the events that a node may have acknowledged, and that the recovered cluster doesn't know it lacks.
// A log grows only under a primary with a majority, so the period is empty for a node that was off or alone.
func lostPeriod(recovered, own *shardmap.Map, id shardmap.NodeID, lastStamp int64) codec.Period {
	since, _ := recovered.GivesUp(id, own)
	// If the catalog that was given up has dropped an entity type, senders have left that type out since a time that nothing records.
	wasDropped := func(e schema.Entity) bool {
		held := own.Schema.EntityByID(e.ID)
		return e.AddedIn < own.Schema.Version && (held == nil || held.AddedIn != e.AddedIn)
	}
	if slices.ContainsFunc(recovered.Schema.Entities, wasDropped) {
		since = 0
	}
	return eventTimes(since, lastStamp)
}

// eventTimes covers the times of the events that a log may have taken after one stamp, up to its last.
func eventTimes(since, lastStamp int64) codec.Period {
	if lastStamp <= since {
		return codec.Period{}
	}
	return codec.Period{From: max(since-api.MaxLateness.Milliseconds(), 0), To: lastStamp + api.MaxEarliness.Milliseconds() + 1}
}

// dialSuccessor reaches the cluster of a map, or one that has since taken its place. With staysThere, no command goes on to a later one.
func (m *member) dialSuccessor(ctx context.Context, recovered *shardmap.Map, staysThere bool) (*transport.Client, error) {
	config := transport.Config{TLS: m.peerTLS, Logger: m.log}
	for _, n := range recovered.Nodes {
		if !n.IsGivenUp() {
			config.Addrs = append(config.Addrs, n.Addr)
		}
	}
	return transport.DialCluster(ctx, config, transport.Binding{Cluster: m.cluster, Lineage: recovered.Lineage(), OneJob: staysThere})
}

// tellEveryShard tries until the context ends, since a recovered shard takes no command before it has a second copy. The command must hold
// for every later lineage too.
func (m *member) tellEveryShard(ctx context.Context, recovered *shardmap.Map, command []byte) error {
	client, err := m.dialSuccessor(ctx, recovered, false)
	if err != nil {
		return err
	}
	// The cluster may have been doubled since that map, or be doubled meanwhile.
	for told := 0; err == nil && told != client.Shards(); {
		told = client.Shards()
		err = tellShards(ctx, client, told, command)
	}
	return errors.Join(err, client.Close())
}

func tellShards(ctx context.Context, client *transport.Client, count int, command []byte) error {
	var shards errgroup.Group
	for shard := range count {
		shards.Go(func() error {
			return retry.Every(time.Second, retry.NeverFinal).Until(ctx, func(ctx context.Context) error {
				outcomes, err := client.Submit(ctx, shard, command)
				if err == nil && outcomes[0] != codec.Saved {
					err = fmt.Errorf("shard %d answered %v", shard, outcomes[0])
				}
				return err
			})
		})
	}
	return shards.Wait()
}
