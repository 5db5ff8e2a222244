package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// joinWait is how long the members must stay the same before a plan is made
// for them, so that nodes started together are planned for together.
const joinWait = time.Second

// SurveyGap is the time between two surveys that the planner has asked for at once.
const SurveyGap = 5 * time.Millisecond

// Planner runs beside the catalog's primary and steers the map toward a Target,
// a few copies at a time. All that it remembers can be learnt again, so a new
// primary starts a new Planner. Calls to it must not overlap.
type Planner struct {
	replaceAfter time.Duration
	pause        func()

	// noReplacementsUntil holds off replacements while the reports may be incomplete.
	noReplacementsUntil time.Time
	silenceReports      silenceReports
	loads               loads
	// awaited has the nodes whose surveys the last step lacked.
	awaited map[shardmap.NodeID]bool
	// closed has the nodes that can't take copies, each with the room that it lacks. A change sets outdated until the next plan.
	closed   map[shardmap.NodeID]int64
	outdated bool

	members      []shardmap.Node // those of the target, or of the one to be made
	rules        codec.Rules     // their change counts as one of the members, since bytes may then begin to count
	membersSince time.Time
	target       *Target
	plannedOn    sizes
	waiting      []WaitingRebuild
	rebuilt      *Target // what the target would be if no rebuild waited
	heats        []int
	primaries    []shardmap.NodeID
}

// NewPlanner gives a Planner that replaces a node after it has been silent for
// replaceAfter. A search calls pause about twice a millisecond, to leave the processor to others.
func NewPlanner(replaceAfter time.Duration, now time.Time, pause func()) *Planner {
	return &Planner{
		replaceAfter: replaceAfter, pause: pause, noReplacementsUntil: now.Add(reportTTL), silenceReports: silenceReports{},
		awaited: map[shardmap.NodeID]bool{}, closed: map[shardmap.NodeID]int64{},
		loads: loads{
			nodes: map[shardmap.NodeID]Load{}, shards: map[shardmap.ShardID]ShardLoad{}, weights: map[shardmap.ShardID][2]float64{}, reported: map[shardmap.ShardID]bool{},
		},
	}
}

// ObserveSilence notes which of its peers a node can't hear, in place of its last report.
func (p *Planner) ObserveSilence(from shardmap.NodeID, silent []Silence, now time.Time) {
	p.silenceReports[from] = silenceReport{now, silent}
}

// ObserveLoad notes a node's memory and the load of the shards that it leads.
func (p *Planner) ObserveLoad(node shardmap.NodeID, load Load) { p.loads.observe(node, load) }

// AwaitedSurveys gives the nodes whose load must be observed before the next moves can begin.
func (p *Planner) AwaitedSurveys() []shardmap.NodeID { return slices.Sorted(maps.Keys(p.awaited)) }

// Step gives the commands that take the map one step further, often none.
func (p *Planner) Step(m *shardmap.Map, now time.Time) []catalog.Command {
	clear(p.awaited)
	silent := p.silenceReports.silent(m, now)
	if deaths := p.declareDead(m, silent, now); deaths != nil {
		return deaths
	}
	if !p.updateTarget(m, silent, now) {
		return nil
	}
	pacer := newPacer(p, m, silent, now)
	pacer.reopenNodes()
	if placements := pacer.release(); placements != nil {
		return []catalog.Command{{Place: placements}}
	}
	return nil
}

// Work is what remains of a plan.
type Work struct {
	Copies    int `json:"copies"`
	Handovers int `json:"handovers"`

	Waiting []WaitingRebuild `json:"waiting,omitempty"`
}

// IsDone reports whether the cluster is as it should be.
func (w Work) IsDone() bool { return w.Copies+w.Handovers+len(w.Waiting) == 0 }

// Remaining gives the work that is left; known is false until there is a plan.
func (p *Planner) Remaining(m *shardmap.Map) (work Work, known bool) {
	if p.target == nil || p.outdated || !slices.Equal(p.members, m.Nodes) {
		return work, false
	}
	for id, s := range m.Groups() {
		work.Copies += len(missing(p.target.group(id), s.Have))
		if id != shardmap.Catalog && s.Want[0] != p.primaries[id] {
			work.Handovers++
		}
	}
	work.Waiting = p.waiting
	return work, true
}

// declareDead gives a command for each active node that has been silent for the whole grace period.
func (p *Planner) declareDead(m *shardmap.Map, silent map[shardmap.NodeID]time.Duration, now time.Time) []catalog.Command {
	isSilent := func(id shardmap.NodeID) bool {
		_, found := silent[id]
		return found
	}
	if MassOutage(m, isSilent) {
		// As the outage ends, the last nodes to return get the whole grace period too.
		p.noReplacementsUntil = now.Add(p.replaceAfter)
	}
	if now.Before(p.noReplacementsUntil) {
		return nil
	}
	var commands []catalog.Command
	for _, n := range m.Nodes {
		if d, ok := silent[n.ID]; ok && d >= p.replaceAfter && n.State == shardmap.Active {
			commands = append(commands, catalog.Command{
				SetState: &catalog.StateChange{Node: n.ID, From: shardmap.Active, To: shardmap.Dead},
			})
		}
	}
	return commands
}

// updateTarget brings the target and its primaries up to date, and reports whether there is one.
func (p *Planner) updateTarget(m *shardmap.Map, silent map[shardmap.NodeID]time.Duration, now time.Time) bool {
	if !slices.Equal(p.members, m.Nodes) || p.rules != m.Rules {
		p.members, p.rules, p.membersSince, p.target, p.heats = m.Nodes, m.Rules, now, nil, nil
		clear(p.closed)
		for _, n := range m.Nodes {
			if n.State == shardmap.Dead { // its last survey would keep its shards from ever looking smaller
				delete(p.loads.nodes, n.ID)
			}
		}
	}
	z := p.loads.sizes(m)
	if p.target == nil || p.outdated || z.outdate(p.plannedOn, m, p.target) || p.waiting != nil && z.outdate(p.plannedOn, m, p.rebuilt) {
		if now.Sub(p.membersSince) < joinWait || p.awaitsFirstSurveys(m, z, silent, now) {
			return false
		}
		target, rebuilt, waiting := planWithinRoom(m, z, p.pause, slices.Collect(maps.Keys(p.closed)))
		p.target, p.rebuilt, p.waiting, p.plannedOn, p.heats, p.outdated = &target, &rebuilt, waiting, z, nil, false
	}
	if heats := p.loads.heats(m); !slices.Equal(heats, p.heats) {
		goal := m.Clone()
		for i, set := range p.target.Shards {
			if present := m.Shards[i].Want[0]; slices.Contains(set, present) {
				set = withFirst(set, present)
			}
			goal.Shards[i] = shardmap.Shard{Want: set, Heat: heats[i]}
		}
		p.heats, p.primaries = heats, Primaries(goal)
	}
	return true
}

// awaitsFirstSurveys asks for the budgets that a plan would have to guess, but doesn't wait long for a node that won't tell.
func (p *Planner) awaitsFirstSurveys(m *shardmap.Map, z sizes, silent map[shardmap.NodeID]time.Duration, now time.Time) bool {
	if now.Sub(p.membersSince) > joinWait+surveyTTL+time.Duration(len(m.Nodes))*SurveyGap {
		return false
	}
	for _, id := range z.guessed {
		_, isSilent := silent[id]
		if n, _ := m.Node(id); n.State == shardmap.Active && !isSilent {
			p.awaited[id] = true
		}
	}
	return len(p.awaited) > 0
}

// missing gives the nodes of a that are not in b.
func missing(a, b []shardmap.NodeID) []shardmap.NodeID {
	var rest []shardmap.NodeID
	for _, id := range a {
		if !slices.Contains(b, id) {
			rest = append(rest, id)
		}
	}
	return rest
}
