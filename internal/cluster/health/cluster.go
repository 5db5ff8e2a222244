package health

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Status judges the cluster.
func (s *Survey) Status() *admin.Status {
	status := &admin.Status{
		Time: s.now.UTC(), Cluster: hex.EncodeToString(s.m.Cluster[:]),
		MapVersion: s.m.Version, SchemaVersion: s.m.Schema.Version, Notes: []string{}, NeverServed: s.neverServed(),
	}
	if len(s.m.Forks) > 0 {
		status.Lineage = s.m.Lineage().String()
	}
	copies, primaries := map[shardmap.NodeID]int{}, map[shardmap.NodeID]int{}
	needed, onlyClock := map[shardmap.NodeID][]shardmap.ShardID{}, map[shardmap.NodeID][]shardmap.ShardID{}
	bridged, links := map[shardmap.NodeID][]shardmap.ShardID{}, map[shardmap.NodeID][]string{}
	for id := range s.m.Groups() {
		g := s.group(id)
		// A group that waits needs every copy that it has left.
		if working := g.working(); g.primary == nil || !g.isMajority(len(working)-1) {
			for _, node := range g.voters {
				if g.primary == nil || slices.Contains(working, node) || g.needsLaggard(node) {
					needed[node] = append(needed[node], id)
				}
			}
		}
		for _, node := range g.working() {
			if link := g.brokenLinkWithout(node); link != nil {
				bridged[node], links[node] = append(bridged[node], id), link
			}
		}
		if leader, ok := g.onlyPossiblePrimary(); ok {
			onlyClock[leader] = append(onlyClock[leader], id)
		}
		if id == shardmap.Catalog {
			status.Catalog = g.status()
			continue
		}
		status.Shards = append(status.Shards, g.status())
		for _, node := range g.Holders() {
			copies[node]++
		}
		if g.primary != nil {
			primaries[g.primary.node]++
		}
	}
	for _, n := range s.m.Nodes {
		node := admin.NodeStatus{Node: n, Up: s.Up(n.ID), Copies: copies[n.ID], Primaries: primaries[n.ID], SafeToStop: true}
		node.Peers = len(s.m.Peers(n.ID))
		if a := s.answers[n.ID]; a != nil {
			node.Starting, node.Ready, node.Version, node.Vitals = a.Starting, a.Ready, a.Version, a.Vitals
			// A former primary lists an entity for a few seconds more.
			node.Hottest = slices.DeleteFunc(slices.Clone(a.Hottest), func(e admin.HotEntity) bool {
				return int(e.Shard) >= len(status.Shards) || status.Shards[e.Shard].Primary != n.Name
			})
			if a.Remaining != nil {
				status.CopiesToMake, status.Balanced = a.Remaining.Copies, a.Remaining.IsDone()
			}
		}
		if groups := needed[n.ID]; groups != nil {
			node.SafeToStop, node.Why = false, Groups(groups)+" would have no majority without it"
		} else if groups := bridged[n.ID]; groups != nil {
			node.SafeToStop, node.Why = false, Groups(groups)+" would have no majority without it, as the link between "+words.List(links[n.ID])+" is broken"
		} else if groups := onlyClock[n.ID]; groups != nil {
			node.SafeToStop, node.Why = false, Groups(groups)+" would have no copy with a trusted clock without it"
		} else if n.State == shardmap.Draining && node.Copies == 0 && node.HoldsUnsavedEvents { // others keep theirs through a restart
			node.SafeToStop, node.Why = false, "it holds events that are neither saved nor marked yet"
		}
		status.Nodes = append(status.Nodes, node)
	}
	s.summarize(status)
	noteStreams(status)
	s.noteUpgrade(status)
	noteOutdatedBackup(status)
	s.noteArchive(status)
	s.noteFollower(status)
	s.noteGaps(status)
	if status.LacksEvents && status.Condition != admin.Waiting && !s.m.IsStandby() {
		status.Summary += " Some answers may lack events."
	}
	return status
}

func (s *Survey) summarize(status *admin.Status) {
	counts := map[admin.Condition]int{}
	toMove := 0
	for _, shard := range status.Shards {
		counts[shard.Condition]++
		if shard.Condition == admin.Moving && shard.Why != whySettling {
			toMove++
		}
	}
	all, everyShard := len(status.Shards), "Every shard serves"
	if s.m.IsStandby() {
		everyShard = "Every shard stands by"
	}
	if note := s.takeoverNote(); note != "" {
		status.Notes = append(status.Notes, note)
	}
	status.Notes = append(status.Notes, s.regionLeaseNotes()...)
	status.Notes = append(status.Notes, s.leaseLocationNotes()...)
	switch {
	case s.m.Restoring && !s.m.IsStandby():
		status.Condition, status.Summary = admin.Waiting, "No shard serves until a restore has finished."
	case s.m.MayHoldErased():
		status.Condition, status.Summary = admin.Waiting, "No shard answers until the erasures that the restore undid are repeated."
	case s.m.SealedFor != 0, s.isBeingReplaced() && s.nodesWithoutLease() > 0:
		status.Condition, status.Summary = admin.Waiting, "This region has stopped serving, since its standby is replacing it."
	case s.isBeingReplaced():
		status.Condition, status.Summary = admin.Degraded, "This region is being replaced by its standby, and stops serving when its lease runs out."
	case s.nodesWithoutLease() > 0:
		status.Condition, status.Summary = admin.Waiting, fmt.Sprintf("Waiting: the region's lease has run out on %s.", words.Count(s.nodesWithoutLease(), "node"))
	case counts[admin.Waiting] > 0:
		status.Condition, status.Summary = admin.Waiting, fmt.Sprintf("Waiting: %d of %d shards.", counts[admin.Waiting], all)
	case counts[admin.Degraded] > 0:
		status.Condition, status.Summary = admin.Degraded, everyShard+fmt.Sprintf(", %d of %d degraded.", counts[admin.Degraded], all)
	case status.Catalog.Condition == admin.Waiting || status.Catalog.Condition == admin.Degraded:
		status.Condition, status.Summary = admin.Degraded, everyShard+", but the catalog lacks copies."
	case toMove > 0 || status.CopiesToMake > 0:
		status.Condition = admin.Moving
		status.Summary = everyShard + fmt.Sprintf(", with %s still to move.", words.Count(max(toMove, status.CopiesToMake), "copy"))
	case counts[admin.Moving] > 0:
		status.Condition, status.Summary = admin.Moving, everyShard+", while primaries move."
	default:
		status.Condition, status.Summary = admin.Healthy, everyShard+", with all its copies."
	}
	status.Balanced = status.Balanced && counts[admin.Moving] == 0 && status.Catalog.Condition != admin.Moving

	groups := append(slices.Clip(status.Shards), status.Catalog)
	status.Notes = slices.Concat(status.Notes, groupNotes(groups, admin.Waiting, "waits", "wait"))
	recoveryAdvice := s.recoveryAdvice()
	if recoveryAdvice != "" {
		status.Notes = append(status.Notes, recoveryAdvice)
	}
	if status.Catalog.Condition == admin.Waiting && counts[admin.Waiting] < all {
		status.Notes = append(status.Notes, "Reads, writes and failovers don't need the catalog. Moves, imports and changes to the cluster do.")
	}
	status.Notes = slices.Concat(status.Notes, s.nodeNotes(recoveryAdvice == ""), s.moveNotes(), groupNotes(groups, admin.Degraded, "is degraded", "are degraded"), s.schemaNotes(), s.certificateNotes())
	if status.Condition != admin.Moving {
		status.Notes = append(status.Notes, PlacementWarnings(s.m)...)
	}
}
