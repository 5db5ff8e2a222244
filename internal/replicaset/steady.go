package replicaset

import "github.com/latelydb/lately/internal/cluster/shardmap"

// Each entry brings its shard's three copies up about ten times: to propose or append it, for each fsync and acknowledgement, and to
// apply it. Nearly always that moves only the log's indexes. So Flush reviews a group's roles, tail and View only if something else may
// have happened to it, and with each heartbeat that it sends. A group that needs no review is steady. journal/cheap-shards.md has the measurements.

// touch has Flush review a group.
func (h *Host) touch(g *group) {
	g.isSteady = false
	h.moveOn(g)
}

// moveOn is touch for an entry's ordinary progress, or the renewal of a lease.
func (h *Host) moveOn(g *group) {
	if !g.dirty {
		g.dirty = true
		h.dirty = append(h.dirty, g)
	}
}

// mayGoSteady reports whether a group that has just been reviewed waits for nothing that the progress of its log could bring about.
func (h *Host) mayGoSteady(g *group) bool {
	v := g.view
	if g.id == shardmap.Catalog || !v.Trusted || v.MayLackPending || v.InterimUntil != 0 || v.Rules < h.shards.Rules || len(g.copy.MembershipsInForce()) > 1 {
		return false
	}
	l := g.tail.lead
	if !v.Leads {
		return !g.copy.Awaited() && (l == nil || l.isOver)
	}
	return v.Writes == Accepted && g.copy.Successor() == 0 && v.SchemaVersion >= h.shards.Schema.Version && v.MayMissUntil == 0 &&
		g.ledTail() != nil && l.roster.changeAt == 0 && l.rescue.loggedAt == 0
}

// staysSteady publishes a steady group's later lease or freshness. If anything else has changed in what its copy may answer, or the
// group wasn't steady, it reports false.
func (h *Host) staysSteady(g *group) bool {
	if !g.isSteady {
		return false
	}
	now, published := g.copy.View(), &g.view.View
	if g.isSteady = h.isStampAhead(g) == g.view.StampAhead; !g.isSteady || now == *published {
		return g.isSteady
	}
	renewed := *published
	renewed.LeaseUntil, renewed.FreshAsOf = max(now.LeaseUntil, renewed.LeaseUntil), now.FreshAsOf
	if g.isSteady = now == renewed; g.isSteady {
		v := *g.view
		v.View = now
		h.setView(g, v)
	}
	return g.isSteady
}
