package server

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// The planner steps at the first rate while the map changes, and otherwise at the second.
	planEvery        = 100 * time.Millisecond
	restingPlanEvery = time.Second
	// The planner asks nodes for their load in turn, at a rate that doesn't grow
	// with the fleet, and each at most once in loadRound.
	loadEvery = 250 * time.Millisecond
	loadRound = 5 * time.Second
	// After an idle node it asks less often: each call costs a TLS handshake, and idle nodes have no news.
	idleLoadEvery = time.Second
	// searchPause parks the planner's search between slices, so that reads get the core.
	// On a machine so busy that the pauses add up to searchPatience, a repair can't wait longer.
	searchPause    = 200 * time.Microsecond
	searchPatience = 2 * time.Second
)

// leader passes news to the planner, which only its own goroutine touches, and its progress back.
type leader struct {
	mu       sync.Mutex
	news     map[newsKey]func(*placement.Planner) // nil unless this node plans
	progress atomic.Pointer[progress]
}

// newsKey keeps only the latest news of each kind from each node.
type newsKey struct {
	from   shardmap.NodeID
	isLoad bool
}

type progress struct {
	nodes []shardmap.Node
	work  placement.Work
}

func (l *leader) post(key newsKey, news func(*placement.Planner)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.news != nil {
		l.news[key] = news
	}
	return l.news != nil
}

func (l *leader) swapNews(next map[newsKey]func(*placement.Planner)) map[newsKey]func(*placement.Planner) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.news
	l.news = next
	return old
}

// remaining is nil unless this node has a plan for the map's nodes.
func (l *leader) remaining(current *shardmap.Map) *placement.Work {
	if p := l.progress.Load(); p != nil && slices.Equal(p.nodes, current.Nodes) {
		return &p.work
	}
	return nil
}

func (m *member) peerSilence(_ *http.Request, r silenceReport) (struct{}, error) {
	now := time.Now()
	_, known := m.latest.Load().Node(r.From)
	if r.Cluster != m.cluster || !known ||
		!m.leader.post(newsKey{from: r.From}, func(p *placement.Planner) { p.ObserveSilence(r.From, r.Silent, now) }) {
		return struct{}{}, errNotCatalogPrimary
	}
	return struct{}{}, nil
}

// lead runs a planner whenever this node is the catalog's primary.
func (m *member) lead(ctx context.Context) {
	for interval := planEvery; sleep(ctx, interval); {
		interval = planEvery
		if !m.latest.Load().Catalog.Holds(m.id) {
			interval = placement.ReportEvery
		}
		// An empty command gives a new catalog its map, and this node the catalog's.
		if m.node.Leads(shardmap.Catalog) && m.carryOut(ctx, catalog.Command{}) {
			m.plan(ctx)
		}
	}
}

func (m *member) plan(ctx context.Context) {
	m.log.Info("leading the catalog")
	ctx, cancel := context.WithCancel(ctx)
	var surveyor sync.WaitGroup
	surveyor.Go(func() { m.surveyLoads(ctx) })
	defer func() {
		cancel()
		surveyor.Wait()
		m.leader.swapNews(nil)
		m.leader.progress.Store(nil)
	}()

	var now time.Time
	planner := placement.NewPlanner(m.config.ReplaceAfter, time.Now(), func() {
		if time.Since(now) < searchPatience {
			sleep(ctx, searchPause)
		}
	})
	// A lease that lapses for a moment is no reason to forget the plan.
	for m.node.Primary(shardmap.Catalog) == m.id && ctx.Err() == nil {
		now = time.Now()
		for _, news := range m.leader.swapNews(map[newsKey]func(*placement.Planner){}) {
			news(planner)
		}
		current := m.latest.Load()
		for _, command := range planner.Step(current, now) {
			if m.carryOut(ctx, command) && command.SetState != nil {
				m.log.Warn("a node has been silent past the grace period; rebuilding its copies", "target", current.Name(command.SetState.Node))
			}
		}
		if work, known := planner.Remaining(current); known {
			m.leader.progress.Store(&progress{current.Nodes, work})
		}
		sleep(ctx, planEvery)
		for m.latest.Load() == current && time.Since(now) < restingPlanEvery && ctx.Err() == nil {
			sleep(ctx, planEvery)
		}
	}
}

// carryOut never forwards a command, as a deposed planner's view is out of date.
func (m *member) carryOut(ctx context.Context, command catalog.Command) bool {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	reply, err := m.proposeHere(ctx, command)
	if reply.Err != nil {
		m.log.Warn("the catalog refused the planner's command", "error", reply.Err)
	}
	return err == nil && reply.Err == nil
}

func (m *member) surveyLoads(ctx context.Context) {
	for turn, every := 0, loadEvery; ; turn++ {
		nodes := m.latest.Load().Nodes
		if !sleep(ctx, max(every, loadRound/time.Duration(len(nodes)))) {
			return
		}
		if n := nodes[turn%len(nodes)]; n.State != shardmap.Dead {
			if answer := m.ask(ctx, n); answer != nil && !answer.Starting {
				every = loadEvery
				if answer.ReadsPerSecond+answer.UpdatesPerSecond == 0 {
					every = idleLoadEvery
				}
				m.leader.post(newsKey{n.ID, true}, func(p *placement.Planner) { p.ObserveLoad(n.ID, loadOf(answer)) })
			}
		}
	}
}

func loadOf(a *health.Answer) placement.Load {
	load := placement.Load{MemoryUsed: a.MemoryUsed, MemoryBudget: a.MemoryBudget}
	for _, c := range a.Copies {
		if c.Serving && c.Shard != shardmap.Catalog {
			load.Primaries = append(load.Primaries, placement.ShardLoad{Shard: c.Shard, Rate: c.ReadsPerSecond + c.UpdatesPerSecond, Bytes: c.Bytes})
		}
	}
	return load
}
