package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

const plannerTime = 200 * time.Millisecond

// planner stands in for the catalog: it says what is wanted, takes primaries'
// reports of their voters, and spreads the map. Each of these may come late.
type planner struct {
	c      *cluster
	latest *shardmap.Map
	down   bool
}

func (p *planner) init(c *cluster) {
	m := &shardmap.Map{Cluster: [16]byte{1}, Version: 1, Schema: eventSchema}
	if c.onDisk {
		m.Schema = diskSchema
	}
	_, _ = c.source.Read(m.Secret[:]) // it never fails
	for i := range c.nodes {
		m.Nodes = append(m.Nodes, shardmap.Node{ID: nodeID(i + 1), Name: fmt.Sprint("n", i+1), State: shardmap.Active})
	}
	ring := func(first, count int) (place shardmap.Shard) {
		for i := range count {
			place.Want = append(place.Want, nodeID((first+i)%c.nodes+1))
		}
		place.Have = place.Want
		return place
	}
	for i := range c.shards {
		m.Shards = append(m.Shards, ring(i, c.copies))
	}
	if c.catalog {
		m.Catalog = ring(0, min(c.nodes, 5))
	}
	p.c, p.latest = c, m
	p.planRules()
	c.after(plannerTime, p.round)
}

func (p *planner) publish(id shardID, place shardmap.Shard) {
	p.latest = p.latest.Clone()
	p.latest.Version++
	p.latest.SetGroup(id, place)
	p.c.logf("map %d: %v wants %v and has %v", p.latest.Version, id, place.Want, place.Have)
}

// want says where a group should be, preferred primary first.
func (p *planner) want(id shardID, nodes ...nodeID) {
	place := p.latest.Group(id)
	place.Want = nodes
	p.publish(id, place)
}

func (p *planner) round() {
	c := p.c
	c.after(plannerTime, p.round)
	for _, m := range c.machines {
		if process := m.process; process != nil && !process.paused && !p.down {
			p.collect(m)
			if shards := p.latest; shards.Version > m.shards.Version {
				c.network.carry(func() { process.perform(func() { process.setMap(shards) }) })
			}
			m.checkRepaired()
		}
	}
}

func (p *planner) collect(m *machine) {
	for id := range p.latest.Groups() {
		if v := m.view(id); v == nil || !v.Leads {
			continue
		}
		if s, _ := m.status(id); s.Unreported != nil {
			p.c.network.carry(func() { p.report(id, *s.Unreported) })
		}
	}
}

func (p *planner) report(id shardID, membership replica.Membership) {
	place := p.latest.Group(id)
	if (replica.Position{Epoch: replica.Epoch(place.HaveEpoch), Index: replica.Index(place.HaveIndex)}).Before(membership.Since) {
		place.Have, place.HaveEpoch, place.HaveIndex = membership.Voters, uint64(membership.Since.Epoch), uint64(membership.Since.Index)
		p.c.stats["changes of membership"]++
		p.publish(id, place)
	}
}

func (p *process) setMap(m *shardmap.Map) {
	if m.Version > p.shards.Version {
		p.shards = m
		p.server.SetMap(m)
		p.step(func() { p.host.SetMap(m) })
	}
}

func sameSet(a, b []nodeID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id nodeID) bool { return !slices.Contains(b, id) })
}
