package backfill

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket/buckettest"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/archive/ship"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/codec"
)

// onTheClock runs code that reads the time or sleeps. Between such calls, only the cluster's own time moves, so that hours cost nothing.
func (c *cluster) onTheClock(run func()) {
	time.Sleep(time.Until(time.UnixMilli(c.now + 1)))
	c.now++
	run()
	c.now = time.Now().UnixMilli() + 1
}

// inTurn is a cluster for a caller that works on all shards at once. Each shard has its own nanosecond of the fake clock, which orders the calls.
type inTurn struct {
	*cluster
	mu sync.Mutex
}

func (c *inTurn) await(shard int) {
	const round = 64
	time.Sleep(time.Duration(round - time.Now().UnixNano()%round + int64(shard)))
	c.mu.Lock()
}

func (c *inTurn) Shards() int { return len(c.copies) }

func (c *inTurn) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	c.await(shard)
	defer c.mu.Unlock()
	return c.cluster.Submit(ctx, shard, command)
}

func (c *inTurn) Query(ctx context.Context, shard int, query []byte) ([]byte, error) {
	c.await(shard)
	defer c.mu.Unlock()
	return c.cluster.Query(ctx, shard, query)
}

// region is the world's cluster with an archive. Each shard has a node of its own, whose shipper runs only when it is told to.
type region struct {
	*world
	archive *archive.Archive
	nodes   []*shippingNode
	standby *follower // or nil
}

type shippingNode struct {
	*ship.Shipper
	region *region
	shard  int
	end    replica.Base
}

// beginArchive gives the cluster a new archive, as it has after a restore.
func (r *region) beginArchive() {
	r.archive, r.nodes, r.standby = archive.New(buckettest.NewMemory(), archive.Key{}, "memory"), nil, nil
	for shard := range r.copies {
		r.nodes = append(r.nodes, &shippingNode{region: r, shard: shard})
		r.nodes[shard].start(replica.Position{Epoch: 1, Index: 1})
	}
	r.onApply = func(shard int, command []byte) { r.nodes[shard].log(codec.AppendCommand(nil, command)) }
	r.pass(0)
	r.shipAll()
}

func (r *region) shardMap() *shardmap.Map {
	m := &shardmap.Map{Cluster: [16]byte{1}, Secret: secret, Version: uint64(r.codec.Schema().Version), Rules: codec.NewestRules, Schema: r.codec.Schema()}
	for shard := range r.copies {
		own := []shardmap.NodeID{shardmap.NodeID(shard + 1)}
		m.Nodes = append(m.Nodes, shardmap.Node{ID: own[0], Name: string(rune('a' + shard)), State: shardmap.Active})
		m.Shards = append(m.Shards, shardmap.Shard{Want: own, Have: own})
	}
	m.Catalog = m.Shards[0]
	return m
}

func (r *region) timeline() archive.Timeline { return r.archive.TimelineOf(r.shardMap()) }

func (r *region) shipAll() { r.ship(r.nodes) }

func (r *region) shipSome() {
	r.ship(slices.DeleteFunc(slices.Clone(r.nodes), func(*shippingNode) bool { return r.chance(2) }))
}

func (r *region) ship(nodes []*shippingNode) {
	r.onTheClock(func() {
		for _, n := range nodes {
			ctx, cancel := context.WithTimeout(r.t.Context(), 2600*time.Millisecond)
			n.Run(ctx, n)
			cancel()
		}
	})
}

func (n *shippingNode) start(at replica.Position) {
	n.end.Position = at
	n.Shipper = ship.New(ship.Config{
		Archive: n.region.archive, Retention: ship.DefaultRetention, Self: shardmap.NodeID(n.shard + 1), Map: n.region.shardMap(),
		TailBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
}

func (n *shippingNode) log(data []byte) {
	n.end.Index++
	n.end.Stamp = n.region.now
	n.Applied(shardmap.ShardID(n.shard), []replica.Entry{{Position: n.end.Position, Stamp: n.end.Stamp, Data: data}})
}

// archived is how far the archive has the shard's log.
func (n *shippingNode) archived() codec.LogPosition {
	return n.Progress(func(shardmap.ShardID) bool { return true }).Shards[shardmap.ShardID(n.shard)].Whole
}

func (n *shippingNode) Map() *shardmap.Map                                { return n.region.shardMap() }
func (n *shippingNode) Replace(*shardmap.Map)                             { n.region.t.Error("a node was replaced") }
func (n *shippingNode) ConfirmedAgo(shardmap.ShardID) time.Duration       { return 0 }
func (n *shippingNode) ShardBytes(shardmap.ShardID) int64                 { return 0 }
func (n *shippingNode) RepeatRevocations(context.Context, []string) error { return nil }

func (n *shippingNode) AskPeers(_ context.Context, use func(*ship.Progress)) {
	use(n.region.nodes[0].Progress(func(shardmap.ShardID) bool { return false })) // which has the catalog's name
}

func (n *shippingNode) Serves(group shardmap.ShardID) bool {
	return int(group) == n.shard || group == shardmap.Catalog && n.shard == 0
}

func (n *shippingNode) CatalogAfter(replica.Index) (replica.Index, catalog.Contents) {
	return replica.Index(n.region.now), catalog.Contents{Map: n.Map(), Jobs: n.region.jobs()}
}

func (n *shippingNode) SendCheckpoint(_ context.Context, _ shardmap.ShardID, _ func(replica.Base) bool, out io.Writer, _ func(uint64) bool) error {
	file, err := checkpoint.NewStreamWriter(out, n.Map().Cluster, uint32(n.shard), 1, n.end.Append(nil))
	if err != nil {
		return err
	}
	for _, page := range n.region.pagesOf(n.region.copies[n.shard][0]) {
		if err := file.Page(page); err != nil {
			return err
		}
	}
	return file.Commit()
}

// follower is a closed cluster that is built from the archive.
type follower struct {
	*follow.Follower
	source *follow.Source
	built  *cluster
}

// newFollower may give it twice or four times the shards.
func (r *region) newFollower(until int64) *follower {
	shards := len(r.copies)
	for shards < 12 && r.chance(3) {
		shards *= 2
	}
	built := &cluster{t: r.t, random: r.random, now: r.now, pool: r.pool, disks: r.disks, unsteady: true, copies: make([][2]*engine.Shard, shards)}
	for shard := range built.copies {
		built.copies[shard] = [2]*engine.Shard{built.newShard(shard), built.newShard(shard)}
	}
	r.t.Cleanup(built.close)
	built.everywhere(codec.SetRules(codec.NewestRules))
	source, err := follow.OpenSource(r.t.Context(), r.archive, until, func(err error) { r.t.Error(err) })
	r.must(err)
	f := &follower{source.Follower(&inTurn{cluster: built}), source, built}
	f.Follows(len(r.copies))
	return f
}

// catchUp may be killed first.
func (r *region) catchUp(f *follower) {
	r.onTheClock(func() {
		f.built.now, f.built.lives = r.now, r.random.IntN(12)
		_ = f.CatchUp(r.t.Context())
		f.built.lives = 0
		r.must(f.CatchUp(r.t.Context()))
	})
	r.t.Logf("%d: a follower of %d shards is at %+v", r.now, len(f.built.copies), f.Status())
}

// feedStandby builds a standby, if there is none.
func (r *region) feedStandby() {
	if r.standby == nil {
		r.standby = r.newFollower(follow.Newest)
	}
	r.catchUp(r.standby)
}

// takeOver opens a follower in the cluster's place. Its catalog has the records of imports that were done by a time.
func (r *region) takeOver(f *follower, sealedFor uint64, settledAt int64) {
	settings, err := f.source.Settings(r.t.Context(), settledAt, "")
	r.must(err)
	if len(f.built.copies) != len(r.copies) && r.stream != nil {
		r.stream.consumers = nil
	}
	r.onApply, r.index, r.copies, f.built.copies = nil, max(r.index, f.built.index), f.built.copies, r.copies
	r.everywhere(codec.Follow{Action: codec.StopFollowing, Number: sealedFor}.Command())
	r.useSchema(r.codec.Schema())
	r.startCatalog(settings.Jobs)
	r.beginArchive()
}
