package ship

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/archive/bucket/buckettest"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// link is how a node's writes fare.
type link int

const (
	works link = iota
	refuses
	losesReplies
	hangs
)

// world is a cluster whose shards are real, and whose nodes have only their shippers. It runs in a synctest bubble.
type world struct {
	t         *testing.T
	random    *rand.Rand
	bucket    *buckettest.Memory
	m         *shardmap.Map
	revoked   []string
	jobs      []catalog.Job
	codec     *codec.Codec
	retention time.Duration
	tailBytes int64
	// confirmedAgo is the age of each primary's last lease grant.
	confirmedAgo atomic.Int64

	mu     sync.Mutex
	nodes  []*fakeNode
	shards []*history
	events int
	// elsewhere and keys have the buckets and keys of the nodes that will start with others than the world's.
	elsewhere map[int]*buckettest.Memory
	keys      map[int]archive.Key
	// checkpointsSent counts the tries to archive one.
	checkpointsSent int
	// These hold for every node.
	listingsFail, awaitsShards atomic.Bool
}

// history is a shard's committed log. entries[i] has the index i+1.
type history struct {
	*engine.Shard
	primary int
	entries []replica.Entry
	digests []uint64
	// saved is the checkpoint on disk.
	saved     []byte
	savedBase replica.Base
}

type fakeNode struct {
	*buckettest.Memory
	*Shipper
	world   *world
	number  int
	stop    func()
	applied map[int]int // by shard
	link    link
	// bytesPerSecond limits each upload, unless it is 0.
	bytesPerSecond int
	puts           int
}

func newWorld(t *testing.T, seed uint64, shards int, retention time.Duration, tailBytes int64) *world {
	s := must(schema.Parse([]byte(`{fields: {card: string}, entities: {card: {key: card, objects: {attempts: {counter: {}, keep: 1h, bucket: 1s}}}}}`)))
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), retention: retention, tailBytes: tailBytes, nodes: make([]*fakeNode, 3),
		bucket: buckettest.NewMemory(), elsewhere: map[int]*buckettest.Memory{}, keys: map[int]archive.Key{},
		m:     &shardmap.Map{Cluster: [16]byte{1}, Version: 1, Rules: codec.RulesV5, Schema: s, Shards: make([]shardmap.Shard, shards)},
		codec: codec.New(s, [16]byte{}, shards),
	}
	for number, shard := range w.newShards() {
		w.shards = append(w.shards, &history{Shard: shard, primary: number % len(w.nodes)})
		w.m.Shards[number].Want = []shardmap.NodeID{1, 2, 3}
		w.commit(number, codec.SetRules(codec.RulesV5))
		w.commit(number, codec.SetSchema(s))
	}
	for number := range w.nodes {
		w.restart(number)
		t.Cleanup(func() { w.nodes[number].stop() })
	}
	return w
}

func (w *world) newShards() (shards []*engine.Shard) {
	pool := engine.NewPool()
	for number := range w.m.Shards {
		shards = append(shards, engine.NewShard(pool, w.m.Secret, number, len(w.m.Shards)))
		w.t.Cleanup(shards[number].Close)
	}
	return shards
}

func (w *world) locked(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// restart gives a node a new shipper, which sees the entries after each checkpoint again.
func (w *world) restart(number int) {
	if old := w.nodes[number]; old != nil {
		old.stop()
	}
	n := &fakeNode{Memory: cmp.Or(w.elsewhere[number], w.bucket), world: w, number: number, applied: map[int]int{}}
	n.Shipper = New(Config{
		Archive: archive.New(n, w.keys[number], "memory"), Retention: w.retention, Self: shardmap.NodeID(number + 1), Map: w.m,
		TailBytes: w.tailBytes, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), AwaitsShards: w.awaitsShards.Load,
	})
	w.locked(func() {
		w.nodes[number] = n
		for shard, h := range w.shards {
			n.applied[shard] = int(h.savedBase.Index)
			n.catchUp(shard)
			if h.primary == number {
				w.commit(shard, nil)
			}
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx, n) })
	n.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
	})
}

// commit has the primary apply an entry at once, and the secondaries perhaps later.
func (w *world) commit(shard int, command []byte) {
	h := w.shards[shard]
	e := replica.Entry{Position: replica.Position{Epoch: 1, Index: replica.Index(len(h.entries) + 1)}, Stamp: time.Now().UnixMilli()}
	if command != nil {
		e.Data = codec.AppendCommand(nil, command)
	}
	apply(h.Shard, e.Stamp, e.Data)
	h.entries, h.digests = append(h.entries, e), append(h.digests, h.Digest())
	for _, n := range w.nodes {
		if n != nil && (n.number == h.primary || w.random.IntN(3) > 0) {
			n.catchUp(shard)
		}
	}
}

var appliers = sync.Pool{New: func() any { return new(engine.Applier) }}

func apply(shard *engine.Shard, stamp int64, entry []byte) []codec.Outcome {
	applier, jobs := appliers.Get().(*engine.Applier), []engine.Job{{Shard: shard, Index: shard.Index() + 1, Stamp: stamp, Data: entry}}
	defer appliers.Put(applier)
	applier.Apply(jobs)
	return jobs[0].Outcomes
}

// work saves events for a while.
func (w *world) work(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(1+w.random.IntN(200)) * time.Millisecond) {
		w.save(fmt.Sprint(w.random.IntN(40)))
	}
}

func (w *world) save(card string) {
	w.events++
	event := api.Event{ID: fmt.Sprint(w.events), Time: time.Now(), Fields: []api.Field{api.String("card", card)}}
	updates, _, _, err := w.codec.NewEncoder().AppendCheckEvent(nil, nil, &event)
	if err != nil {
		w.t.Fatal(err)
	}
	var batch codec.Builder
	batch.ResetLive(w.codec)
	batch.Add(updates[0].Data)
	w.locked(func() { w.commit(updates[0].Shard, batch.AppendTo(nil)) })
}

func (w *world) failOver(shard int) {
	w.locked(func() {
		w.shards[shard].primary = w.random.IntN(len(w.nodes))
		w.commit(shard, nil)
	})
}

func (n *fakeNode) catchUp(shard int) {
	entries := n.world.shards[shard].entries
	n.Applied(shardmap.ShardID(shard), entries[n.applied[shard]:])
	n.applied[shard] = len(entries)
}

func (n *fakeNode) Put(ctx context.Context, name string, data []byte) error {
	var state link
	var speed int
	n.world.locked(func() { state, speed, n.puts = n.link, n.bytesPerSecond, n.puts+1 })
	if speed > 0 && !retry.Sleep(ctx, time.Duration(len(data))*time.Second/time.Duration(speed)) {
		return ctx.Err()
	}
	switch state {
	case works:
		return n.Memory.Put(ctx, name, data)
	case losesReplies:
		return errors.Join(n.Memory.Put(ctx, name, data), io.EOF)
	case hangs:
		<-ctx.Done()
	}
	return io.EOF
}

func (n *fakeNode) List(ctx context.Context, folder, after string) ([]bucket.Object, bool, error) {
	if n.world.listingsFail.Load() {
		return nil, false, io.EOF
	}
	return n.Memory.List(ctx, folder, after)
}

func (n *fakeNode) Map() *shardmap.Map    { return n.world.m }
func (n *fakeNode) Replace(*shardmap.Map) { n.world.t.Error("a node was told of a promotion") }

func (n *fakeNode) Serves(group shardmap.ShardID) (serves bool) {
	n.world.locked(func() { serves = n.world.shards[int(group)%len(n.world.shards)].primary == n.number })
	return serves
}

func (n *fakeNode) ConfirmedAgo(shardmap.ShardID) time.Duration {
	return time.Duration(n.world.confirmedAgo.Load())
}

func (n *fakeNode) ShardBytes(shardmap.ShardID) int64 { return 0 }

func (n *fakeNode) CatalogAfter(replica.Index) (replica.Index, catalog.Contents) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	return replica.Index(time.Now().Unix()), catalog.Contents{Map: n.world.m, Jobs: slices.Clone(n.world.jobs), Revoked: n.world.revoked}
}

func (n *fakeNode) RepeatRevocations(_ context.Context, fingerprints []string) error {
	n.world.revoked = slices.Concat(n.world.revoked, fingerprints)
	return nil
}

func (n *fakeNode) AskPeers(_ context.Context, use func(*Progress)) {
	var peers []*fakeNode
	n.world.locked(func() { peers = slices.Clone(n.world.nodes) })
	for _, peer := range peers {
		if peer != nil && peer != n {
			use(peer.Progress(func(shardmap.ShardID) bool { return true }))
		}
	}
}

func (n *fakeNode) SendCheckpoint(_ context.Context, shard shardmap.ShardID, suffices func(replica.Base) bool, out io.Writer, _ func(uint64) bool) error {
	var saved []byte
	n.world.locked(func() {
		h := n.world.shards[shard]
		if h.saved == nil || !suffices(h.savedBase) {
			n.world.checkpoint(int(shard))
		}
		saved = h.saved
		n.world.checkpointsSent++
	})
	_, err := out.Write(saved)
	return err
}

func (w *world) checkpoint(shard int) {
	h, file := w.shards[shard], new(bytes.Buffer)
	last := h.entries[len(h.entries)-1]
	h.savedBase = replica.Base{Position: last.Position, Stamp: last.Stamp}
	writer, snapshot := must(checkpoint.NewStreamWriter(file, w.m.Cluster, uint32(shard), 1, h.savedBase.Append(nil))), h.Snapshot()
	defer snapshot.Close()
	for done := false; !done; {
		var page []byte
		page, done = snapshot.Next(nil)
		must(0, writer.Page(page))
	}
	must(0, writer.Commit())
	h.saved = file.Bytes()
}

// sink is a cluster of one copy for a follower to feed.
type sink struct {
	mu     sync.Mutex
	shards []*engine.Shard
	// failsAfter, unless it is 0, counts down to the command from which all fail.
	failsAfter int
}

func (w *world) newSink() *sink {
	s := &sink{shards: w.newShards()}
	for _, shard := range s.shards {
		apply(shard, 0, codec.AppendCommand(nil, codec.SetRules(codec.RulesV5)))
	}
	return s
}

func (s *sink) Shards() int { return len(s.shards) }

func (s *sink) Query(_ context.Context, shard int, query []byte) ([]byte, error) {
	var parsed codec.ParsedQuery
	parsed.Parse(query)
	answer, _, err := s.shards[shard].ReadWithin(nil, &parsed, nil, nil, time.Now().UnixMilli(), 1<<10)
	return answer, err
}

func (s *sink) Submit(_ context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failsAfter == 1 {
		return nil, io.ErrClosedPipe
	}
	s.failsAfter = max(s.failsAfter-1, 0)
	return apply(s.shards[shard], time.Now().UnixMilli(), codec.AppendCommand(nil, command)), nil
}

// held returns how many of a shard's entries the sink has, and fails the test unless its state is what they gave.
func (w *world) held(s *sink, shard int) int {
	w.t.Helper()
	state := must(codec.ParseFollowState(must(s.Query(w.t.Context(), shard, codec.FollowQuery()))))
	if state.Phase != codec.PhaseFollowing {
		return 0
	}
	if h, last := w.shards[shard], state.At.Index-1; s.shards[shard].Digest() != h.digests[last] || state.Stamp != h.entries[last].Stamp {
		w.t.Fatalf("shard %d is not as it was at entry %d", shard, state.At.Index)
	}
	return int(state.At.Index)
}

// countUpTo returns the index of the shard's last entry with a stamp up to a time.
func (h *history) countUpTo(stamp int64) int {
	count := len(h.entries)
	for count > 0 && h.entries[count-1].Stamp > stamp {
		count--
	}
	return count
}

func (w *world) check(until int64) error {
	_, _, err := w.source(until).Check(w.t.Context())
	return err
}
