package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// maxTransfers is how many copies a node may be receiving at once, and how many sending.
	maxTransfers = 4
	// maxHandovers is how many primaries a node gives up in one step.
	maxHandovers = 2
	// closeAfter is how long a move waits for a silent destination before it is planned for another.
	closeAfter = 5 * time.Second
)

// pacer picks one step's placements. A group changes by one copy at a time, so
// a client with the last map still knows most of its holders.
type pacer struct {
	*Planner
	m      *shardmap.Map
	now    time.Time
	silent map[shardmap.NodeID]time.Duration
	rooms  map[shardmap.NodeID]int64
	heirs  *inheritance

	receiving, sending, handingOver map[shardmap.NodeID]int
}

func newPacer(planner *Planner, m *shardmap.Map, silent map[shardmap.NodeID]time.Duration, now time.Time) *pacer {
	p := &pacer{
		Planner: planner, m: m, now: now, silent: silent, rooms: planner.loads.rooms(m), heirs: newInheritance(m),
		receiving: map[shardmap.NodeID]int{}, sending: map[shardmap.NodeID]int{}, handingOver: map[shardmap.NodeID]int{},
	}
	for _, s := range m.Groups() {
		for _, to := range missing(s.Want, s.Have) {
			// A move that can't go on holds up no other.
			if p.hasMajority(s) && p.isUp(to) {
				p.receiving[to]++
				p.sending[p.source(s)]++
			}
		}
	}
	return p
}

// release serves the groups with the fewest copies first, and rebalances only with what capacity is left.
func (p *pacer) release() []catalog.Placement {
	var byUrgency [Copies + 1][]shardmap.ShardID
	for id, s := range p.m.Groups() {
		urgency := Copies
		if slices.ContainsFunc(s.Want, p.lost) {
			urgency = min(p.votersUp(s), Copies-1)
		}
		byUrgency[urgency] = append(byUrgency[urgency], id)
	}
	var placements []catalog.Placement
	for _, id := range slices.Concat(byUrgency[:]...) {
		s := p.m.Group(id)
		next := catalog.Placement{Shard: id, Want: p.next(id, s), PlannedOn: p.m.Version}
		if id != shardmap.Catalog {
			next.Heat = p.heats[id]
		}
		if !slices.Equal(next.Want, s.Want) || next.Heat != s.Heat {
			placements = append(placements, next)
		}
	}
	return placements
}

// next gives a group's wanted nodes after this step.
func (p *pacer) next(id shardmap.ShardID, s shardmap.Shard) []shardmap.NodeID {
	target := p.target.group(id)
	leaving, arriving := missing(s.Want, target), missing(target, s.Want)
	if s.Moving() {
		// A move is abandoned only if its destination is lost: a living one may be a voter already.
		leaving = slices.DeleteFunc(missing(leaving, s.Have), func(n shardmap.NodeID) bool { return !p.lost(n) })
		if len(leaving) == 0 {
			return s.Want
		}
	}
	if lost := slices.IndexFunc(leaving, p.lost); lost >= 0 {
		leaving = leaving[lost : lost+1]
	} else if draining := slices.IndexFunc(leaving, p.isDraining); draining >= 0 && p.awaitsOnlyRoom(s, target) {
		leaving = leaving[draining : draining+1]
	} else if !p.allUp(s.Want) {
		return s.Want // a group that is a copy short can't spare the effort
	}
	switch {
	case !p.hasMajority(s):
		return s.Want
	case len(arriving) > 0 && p.m.MovesPaused && !slices.ContainsFunc(s.Want, p.isWrittenOff):
		return s.Want
	case len(arriving) > 0:
		return p.move(id, s, leaving, arriving)
	case len(leaving) > 0:
		return p.ordered(id, missing(s.Want, leaving[:1]))
	case id != shardmap.Catalog && p.primaries[id] != s.Want[0] && p.handingOver[s.Want[0]] < maxHandovers:
		p.handingOver[s.Want[0]]++
		return p.ordered(id, s.Want)
	case id != shardmap.Catalog && p.primaries[id] == s.Want[0]:
		want, _ := p.heirs.improve(s)
		return want
	}
	return s.Want
}

// awaitsOnlyRoom reports whether a group is a copy short, and will stay so since the rebuild waits for room. A drain can't wait for that.
func (p *pacer) awaitsOnlyRoom(s shardmap.Shard, target []shardmap.NodeID) bool {
	down := slices.DeleteFunc(slices.Clone(s.Want), p.isUp)
	return len(down) == 1 && p.lost(down[0]) && slices.Contains(target, down[0])
}

func (p *pacer) isDraining(id shardmap.NodeID) bool {
	n, _ := p.m.Node(id)
	return n.State == shardmap.Draining
}

// move brings in one arriving node, in place of the leaving node that it has most in common with.
func (p *pacer) move(id shardmap.ShardID, s shardmap.Shard, leaving, arriving []shardmap.NodeID) []shardmap.NodeID {
	options := [][]shardmap.NodeID{s.Want}
	if len(leaving) > 0 {
		options = nil
		for _, out := range leaving {
			options = append(options, missing(s.Want, []shardmap.NodeID{out}))
		}
	}
	with := func(to shardmap.NodeID) []shardmap.NodeID {
		staying := slices.MinFunc(options, func(a, b []shardmap.NodeID) int {
			return cmp.Compare(Conflicts(p.m, append(slices.Clip(a), to)), Conflicts(p.m, append(slices.Clip(b), to)))
		})
		return append(slices.Clip(staying), to)
	}
	addsConflict := func(to shardmap.NodeID) bool {
		return Conflicts(p.m, with(to)) > max(Conflicts(p.m, s.Want), Conflicts(p.m, p.target.group(id)))
	}
	if harmless := slices.DeleteFunc(slices.Clone(arriving), addsConflict); len(harmless) > 0 {
		arriving = harmless
	}
	from := p.source(s)
	for _, to := range arriving {
		withinLimits := p.receiving[to] < maxTransfers && p.sending[from] < maxTransfers
		if p.silent[to] >= closeAfter {
			p.closeNode(to, 0)
		}
		if p.isUp(to) && withinLimits && p.reserve(to, id, s) {
			p.receiving[to]++
			p.sending[from]++
			return p.ordered(id, with(to))
		}
	}
	return s.Want
}

// reserve takes room for a copy from a node. It refuses until it has fresh surveys of the node and of one of the group's voters.
func (p *pacer) reserve(to shardmap.NodeID, id shardmap.ShardID, s shardmap.Shard) bool {
	isFresh := func(node shardmap.NodeID) bool { return p.loads.isFresh(node, p.now) }
	var unknown []shardmap.NodeID
	if !slices.ContainsFunc(s.Have, isFresh) {
		unknown = slices.Clone(s.Have)
	}
	if !isFresh(to) {
		unknown = append(unknown, to)
	}
	for _, node := range unknown {
		if p.isUp(node) {
			p.awaited[node] = true
		}
	}
	if unknown != nil {
		return false
	}
	size := p.loads.size(id, s)
	if size > p.rooms[to] {
		p.closeNode(to, size)
		return false
	}
	p.rooms[to] -= size
	return true
}

// closeNode has the next plan give a node no copies, until it answers and has so many bytes of room.
func (p *pacer) closeNode(node shardmap.NodeID, room int64) {
	if _, closed := p.closed[node]; !closed {
		p.closed[node], p.outdated = room, true
	}
}

// reopenNodes ends each closure whose cause has gone.
func (p *pacer) reopenNodes() {
	for node, room := range p.closed {
		if p.isUp(node) && p.rooms[node] >= room && p.loads.isFresh(node, p.now) {
			delete(p.closed, node)
			p.outdated = true
		}
	}
}

// ordered puts the shard's planned primary first, once it is among the nodes.
func (p *pacer) ordered(id shardmap.ShardID, nodes []shardmap.NodeID) []shardmap.NodeID {
	if id != shardmap.Catalog && slices.Contains(nodes, p.primaries[id]) {
		return withFirst(nodes, p.primaries[id])
	}
	return nodes
}

// source guesses the group's primary, which sends the pages.
func (p *pacer) source(s shardmap.Shard) shardmap.NodeID {
	for _, id := range s.Holders() {
		if p.isUp(id) && slices.Contains(s.Have, id) {
			return id
		}
	}
	return 0
}

func (p *pacer) isUp(id shardmap.NodeID) bool {
	_, silent := p.silent[id]
	n, _ := p.m.Node(id)
	return !silent && n.State != shardmap.Dead
}

func (p *pacer) allUp(nodes []shardmap.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id shardmap.NodeID) bool { return !p.isUp(id) })
}

// lost reports whether a node is both silent and given up, by the planner or by an operator.
func (p *pacer) lost(id shardmap.NodeID) bool {
	n, _ := p.m.Node(id)
	return n.State != shardmap.Active && !p.isUp(id)
}

// isWrittenOff reports whether an operator has given a lost node up. No pause holds its copies back, since a recovered shard takes no
// writes without them.
func (p *pacer) isWrittenOff(id shardmap.NodeID) bool {
	n, _ := p.m.Node(id)
	return p.lost(id) && (n.State == shardmap.Draining || n.IsGivenUp())
}

func (p *pacer) hasMajority(s shardmap.Shard) bool { return 2*p.votersUp(s) > len(s.Have) }

func (p *pacer) votersUp(s shardmap.Shard) int {
	up := 0
	for _, id := range s.Have {
		if p.isUp(id) {
			up++
		}
	}
	return up
}
