package daemon

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// The planner steps at the first rate while the map changes, and otherwise at the second.
	planEvery     = 100 * time.Millisecond
	idlePlanEvery = time.Second
	// The planner asks nodes for their load in turn, at a rate that doesn't grow
	// with the fleet, and each at most once in loadRound.
	loadEvery = 250 * time.Millisecond
	loadRound = 5 * time.Second
	// An update counts for little beside a read, since every copy applies it, whichever of them leads.
	updatesPerRead = 16
	// After an idle node it asks less often: each call costs a TLS handshake, and an idle node has nothing to report.
	idleLoadEvery = time.Second
)

// plannerMailbox passes observations to the planner, which only its own goroutine touches, and its progress back.
type plannerMailbox struct {
	mu       sync.Mutex
	pending  map[observationKey]observation // nil unless this node plans
	progress atomic.Pointer[progress]
}

// An observation tells the planner of one node's load, of its hot shards, or of the peers that it can't hear.
type observation func(*placement.Planner)

// observationKey keeps only the latest observation of each kind from each node.
type observationKey struct {
	from           shardmap.NodeID
	isLoad, isHeat bool
}

type progress struct {
	nodes []shardmap.Node
	work  placement.Work
}

// post reports false unless this node runs the planner.
func (b *plannerMailbox) post(key observationKey, observe observation) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pending != nil {
		b.pending[key] = observe
	}
	return b.pending != nil
}

// hasHeat reports whether a node waits for relief from a hot shard.
func (b *plannerMailbox) hasHeat() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key := range b.pending {
		if key.isHeat {
			return true
		}
	}
	return false
}

func (b *plannerMailbox) swapPending(next map[observationKey]observation) map[observationKey]observation {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.pending
	b.pending = next
	return old
}

// remaining is nil unless this node has a plan for the map's nodes.
func (b *plannerMailbox) remaining(current *shardmap.Map) *placement.Work {
	if p := b.progress.Load(); p != nil && slices.Equal(p.nodes, current.Nodes) {
		return &p.work
	}
	return nil
}

func (m *member) peerSilence(_ *http.Request, r silenceReport) (struct{}, error) {
	now := time.Now()
	return struct{}{}, m.takeReport(r.Cluster, observationKey{from: r.From}, func(p *placement.Planner) { p.ObserveSilence(r.From, r.Silent, now) })
}

func (m *member) takeReport(cluster [16]byte, key observationKey, observe observation) error {
	from, known := m.latest.Load().Node(key.from)
	if cluster != m.cluster || !known || from.IsGivenUp() || !m.planner.post(key, observe) {
		return errNotCatalogPrimary
	}
	return nil
}

// planWhileLeading runs a planner whenever this node is the catalog's primary.
func (m *member) planWhileLeading(ctx context.Context) {
	for interval := planEvery; retry.Sleep(ctx, interval); {
		interval = planEvery
		if !m.latest.Load().Catalog.Holds(m.id) {
			interval = placement.ReportEvery
		}
		// An empty command gives a new catalog its map, and this node the catalog's.
		if m.node.Leads(shardmap.Catalog) && m.proposeAsLeader(ctx, catalog.Command{}) {
			m.plan(ctx)
		}
	}
}

// plan runs one planner, for as long as this node stays the catalog's primary.
func (m *member) plan(ctx context.Context) {
	m.log.Info("leading the catalog")
	ctx, cancel := context.WithCancel(ctx)
	var surveyor sync.WaitGroup
	surveyor.Go(func() { m.surveyLoads(ctx) })
	defer func() {
		cancel()
		surveyor.Wait()
		m.planner.swapPending(nil)
		m.planner.progress.Store(nil)
	}()

	var surveying sync.Map // the IDs of the nodes that are being asked out of turn
	planner := placement.NewPlanner(m.config.ReplaceAfter, time.Now(), m.node.NewPause())
	// A lease that lapses for a moment is no reason to forget the plan.
	for m.node.Primary(shardmap.Catalog) == m.id && ctx.Err() == nil {
		now := time.Now()
		for _, observe := range m.planner.swapPending(map[observationKey]observation{}) {
			observe(planner)
		}
		current := m.latest.Load()
		for _, command := range planner.Step(current, now) {
			if m.proposeAsLeader(ctx, command) && command.SetState != nil {
				m.log.Warn("a node has been silent past the grace period; rebuilding its copies", "target", current.Name(command.SetState.Node))
			}
		}
		if work, known := planner.Remaining(current); known {
			m.planner.progress.Store(&progress{current.Nodes, work})
		}
		awaited := planner.AwaitedSurveys()
		for i, id := range awaited {
			if _, busy := surveying.LoadOrStore(id, true); !busy {
				n, _ := current.Node(id)
				surveyor.Go(func() {
					defer surveying.Delete(id)
					if retry.Sleep(ctx, time.Duration(i)*placement.SurveyGap) { // each may cost a handshake
						m.surveyLoad(ctx, n)
					}
				})
			}
		}
		retry.Sleep(ctx, planEvery)
		for len(awaited) == 0 && !m.planner.hasHeat() && m.latest.Load() == current && time.Since(now) < idlePlanEvery && ctx.Err() == nil {
			retry.Sleep(ctx, planEvery)
		}
	}
}

// proposeAsLeader reports whether the catalog applied a command. Unlike propose it never forwards one to another primary,
// since the view of a deposed planner is out of date.
func (m *member) proposeAsLeader(ctx context.Context, command catalog.Command) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	reply, err := m.proposeHere(ctx, command)
	if reply.Err != nil {
		m.log.Warn("the catalog refused the planner's command", "error", reply.Err)
	}
	return err == nil && reply.Err == nil
}

// surveyLoads asks the nodes for their load, one after another, until the context ends.
func (m *member) surveyLoads(ctx context.Context) {
	interval := loadEvery
	for turn := 0; ; turn++ {
		nodes := m.latest.Load().Nodes
		if !retry.Sleep(ctx, max(interval, loadRound/time.Duration(len(nodes)))) {
			return
		}
		n := nodes[turn%len(nodes)]
		if n.State == shardmap.Dead {
			continue
		}
		answer := m.surveyLoad(ctx, n)
		if answer == nil {
			continue
		}
		interval = loadEvery
		if answer.ReadsPerSecond+answer.UpdatesPerSecond == 0 {
			interval = idleLoadEvery
		}
	}
}

// surveyLoad passes a node's load to the planner. It returns the node's answer, or nil if that has no load.
func (m *member) surveyLoad(ctx context.Context, n shardmap.Node) *health.Answer {
	asked := time.Now()
	answer := m.fetchAnswer(ctx, n)
	if answer == nil || answer.Starting {
		return nil
	}
	m.planner.post(observationKey{from: n.ID, isLoad: true}, func(p *placement.Planner) { p.ObserveLoad(n.ID, loadOf(&answer.Report, asked)) })
	return answer
}

func loadOf(a *admin.Report, asked time.Time) placement.Load {
	load := placement.Load{
		At: asked, MemoryUsed: a.MemoryUsed, MemoryBudget: a.MemoryBudget, DiskFull: a.DiskFull, MostlyIdle: a.Busy < 0.5,
		CopyBytes: map[shardmap.ShardID]int64{}, Lasting: map[shardmap.ShardID]placement.Bytes{}, DiskFree: a.DiskFree,
	}
	for _, c := range a.Copies {
		load.CopyBytes[c.Shard] = c.Bytes
		memory := max(c.Bytes-c.UnmergedBytes, 0)
		load.Lasting[c.Shard] = placement.Bytes{Memory: memory, Disk: memory + c.DataFileBytes} // its checkpoint is about as large
		if c.Serving && c.Shard != shardmap.Catalog {
			load.Primaries = append(load.Primaries, placement.ShardLoad{Shard: c.Shard, Rate: c.ReadsPerSecond + c.UpdatesPerSecond/updatesPerRead})
		}
	}
	return load
}
