package health

import (
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Status judges the cluster.
func (s *Survey) Status() *admin.Status {
	status := &admin.Status{
		Time: s.now.UTC(), Cluster: hex.EncodeToString(s.m.Cluster[:]),
		MapVersion: s.m.Version, SchemaVersion: s.m.Schema.Version, Notes: []string{},
	}
	copies, primaries := map[shardmap.NodeID]int{}, map[shardmap.NodeID]int{}
	needed := map[shardmap.NodeID][]shardmap.ShardID{}
	for id := range s.m.Groups() {
		g := s.group(id)
		// A group that waits needs every copy that it has left.
		if working := g.working(); g.primary == nil || !g.isMajority(len(working)-1) {
			for _, node := range g.voters {
				if g.primary == nil || slices.Contains(working, node) {
					needed[node] = append(needed[node], id)
				}
			}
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
				status.CopiesToMake, status.Balanced = a.Remaining.Copies, *a.Remaining == placement.Work{}
			}
		}
		if groups := needed[n.ID]; groups != nil {
			node.SafeToStop, node.Why = false, Groups(groups)+" would have no majority without it"
		}
		status.Nodes = append(status.Nodes, node)
	}
	s.sumUp(status)
	noteStreams(status)
	s.noteUpgrade(status)
	return status
}

func (s *Survey) sumUp(status *admin.Status) {
	counts := map[admin.Condition]int{}
	toMove := 0
	for _, shard := range status.Shards {
		counts[shard.Condition]++
		if shard.Condition == admin.Moving && shard.Why != whySettling {
			toMove++
		}
	}
	all := len(status.Shards)
	switch {
	case s.m.Restoring:
		status.Condition, status.Summary = admin.Waiting, "No shard serves until a restore has finished."
	case counts[admin.Waiting] > 0:
		status.Condition, status.Summary = admin.Waiting, fmt.Sprintf("Waiting: %d of %d shards.", counts[admin.Waiting], all)
	case counts[admin.Degraded] > 0:
		status.Condition, status.Summary = admin.Degraded, fmt.Sprintf("Every shard serves, %d of %d degraded.", counts[admin.Degraded], all)
	case status.Catalog.Condition == admin.Waiting || status.Catalog.Condition == admin.Degraded:
		status.Condition, status.Summary = admin.Degraded, "Every shard serves, but the catalog lacks copies."
	case toMove > 0 || status.CopiesToMake > 0:
		status.Condition = admin.Moving
		status.Summary = fmt.Sprintf("Every shard serves, with %s still to move.", words.Count(max(toMove, status.CopiesToMake), "copy"))
	case counts[admin.Moving] > 0:
		status.Condition, status.Summary = admin.Moving, "Every shard serves, while primaries move."
	default:
		status.Condition, status.Summary = admin.Healthy, "Every shard serves, with all its copies."
	}
	status.Balanced = status.Balanced && counts[admin.Moving] == 0 && status.Catalog.Condition != admin.Moving

	groups := append(slices.Clip(status.Shards), status.Catalog)
	status.Notes = slices.Concat(status.Notes, groupNotes(groups, admin.Waiting, "waits", "wait"))
	wayOut := s.wayOut()
	if wayOut != "" {
		status.Notes = append(status.Notes, wayOut)
	}
	if status.Catalog.Condition == admin.Waiting {
		status.Notes = append(status.Notes, "Reads, writes and failovers don't need the catalog. Moves, imports and changes to the cluster do.")
	}
	status.Notes = slices.Concat(status.Notes, s.nodeNotes(wayOut == ""), groupNotes(groups, admin.Degraded, "is degraded", "are degraded"))
	if status.Condition != admin.Moving {
		status.Notes = append(status.Notes, PlacementWarnings(s.m)...)
	}
}

// groupNotes gives one note for all the groups that are in a condition for one reason.
func groupNotes(groups []admin.ShardStatus, condition admin.Condition, one, many string) []string {
	var reasons []string
	affected := map[string][]shardmap.ShardID{}
	for _, g := range groups {
		if g.Condition == condition {
			if affected[g.Why] == nil {
				reasons = append(reasons, g.Why)
			}
			affected[g.Why] = append(affected[g.Why], g.ID)
		}
	}
	var notes []string
	for i, why := range reasons {
		verb := many
		if len(affected[why]) == 1 {
			verb = one
		}
		if i == words.MaxListed {
			return append(notes, fmt.Sprintf(`More shards %s, for %s; see "lately status --shards".`, many, words.Count(len(reasons)-i, "other reason")))
		}
		notes = append(notes, words.Capitalize(fmt.Sprintf("%s %s: %s.", Groups(affected[why]), verb, why)))
	}
	return notes
}

// nodeNotes gives no advice on absent nodes while groups wait for an operator, since that has its own.
func (s *Survey) nodeNotes(advise bool) []string {
	var silent, dead, drained, doubted []shardmap.NodeID
	for _, n := range s.m.Nodes {
		switch a := s.answers[n.ID]; {
		case n.State == shardmap.Draining && s.m.Held(n.ID) == 0:
			drained = append(drained, n.ID)
		case a == nil && n.State == shardmap.Dead:
			dead = append(dead, n.ID)
		case a == nil && n.State == shardmap.Active:
			silent = append(silent, n.ID)
		case a != nil && a.ClockInDoubt && len(a.Peers) > 0:
			doubted = append(doubted, n.ID)
		}
	}
	fate := "Copies are rebuilt on other nodes, if there are any, after the grace period."
	if placement.MassOutage(len(silent), len(s.m.Nodes)) {
		fate = `That is too many to replace unasked; "lately remove" replaces those that are lost for good.`
	}
	var notes []string
	note := func(clause []string, advice string) {
		for _, c := range clause {
			notes = append(notes, strings.TrimSpace(c+". "+advice))
		}
	}
	deadFate := `A node that returns gets copies again; "lately remove" forgets it.`
	if !advise {
		fate, deadFate = "", ""
	}
	note(s.clause(silent, "doesn't answer", "don't answer"), fate)
	note(s.clause(doubted, "can't confirm its clock with its peers", "can't confirm their clocks with their peers"), "A node leads no shard until it can.")
	note(s.clause(dead, "was given up for dead", "were given up for dead"), deadFate)
	note(s.clause(drained, "is drained", "are drained"), `Use "lately remove", or "lately drain --undo".`)
	return notes
}

// PlacementWarnings says how the cluster's shape falls short of surviving any one failure.
func PlacementWarnings(m *shardmap.Map) []string {
	var warnings []string
	if m.Copies() < placement.Copies {
		warnings = append(warnings, fmt.Sprintf("With %s of each shard, losing a node stops the cluster. Add nodes, to at least %d.",
			words.Count(m.Copies(), "copy"), placement.Copies))
	}
	for _, domain := range []struct {
		name string
		of   func(shardmap.Node) string
	}{
		{"zone", func(n shardmap.Node) string { return n.Zone }},
		{"machine", machineOf},
	} {
		shared := 0
		for _, s := range m.Shards {
			places := make([]string, len(s.Want))
			for i, id := range s.Want {
				n, _ := m.Node(id)
				places[i] = domain.of(n)
				if places[i] != "" && slices.Contains(places[:i], places[i]) {
					shared++
					break
				}
			}
		}
		if shared > 0 {
			warnings = append(warnings, fmt.Sprintf("Losing one %s can stop shards: %d of %d have two copies in the same one.", domain.name, shared, len(m.Shards)))
		}
	}
	return warnings
}

// machineOf gives nothing for a node on loopback, as under "lately dev": such a cluster is on one machine on purpose.
func machineOf(n shardmap.Node) string {
	host, _, _ := net.SplitHostPort(n.Addr)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return n.Machine
}
