package health

import (
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

func (s *Survey) countLeases(matches func(lease.Status) bool) (nodes int) {
	for _, a := range s.answers {
		if a != nil && matches(a.RegionLease) {
			nodes++
		}
	}
	return nodes
}

func (s *Survey) nodesWithoutLease() int {
	return s.countLeases(func(l lease.Status) bool { return l.Expired })
}

func (s *Survey) isBeingReplaced() bool {
	return s.m.SealedFor != 0 || s.countLeases(func(l lease.Status) bool { return l.Replaced }) > 0
}

// HasSealFor reports whether some copy of a shard is sealed for a standby.
func (s *Survey) HasSealFor(standby uint64) bool {
	for _, copies := range s.copies {
		if slices.ContainsFunc(copies, func(c copyAt) bool { return c.SealedFor == standby }) {
			return true
		}
	}
	return false
}

func (s *Survey) regionLeaseNotes() []string {
	const release = `run "lately release --standby-is-off".`
	if s.m.SealedFor != 0 && s.countLeases(func(l lease.Status) bool { return l.SilentStandbys > 0 }) > 0 {
		return []string{`This region is sealed for a promotion, and a standby doesn't answer. Start that, and run "lately promote" again. ` +
			"If it was lost before it served, keep it off, and " + release}
	}
	if s.isBeingReplaced() {
		return []string{`The standby's promotion has ended this region's lease. Once "lately promote" has finished, send all callers to the promoted cluster, and stop these nodes.`}
	}
	if nodes := s.countLeases(func(l lease.Status) bool { return l.Overdue }); nodes > 0 {
		return []string{fmt.Sprintf("Neither the standby nor the archive renews the region's lease on %s, and a node serves only until that runs out. "+
			"If the standby is lost, and has not been promoted, %s", words.Count(nodes, "node"), release)}
	}
	if nodes := s.countLeases(func(l lease.Status) bool { return l.SilentStandbys > 0 }); nodes > 0 && len(s.m.Standbys) > 0 {
		return []string{fmt.Sprintf("A standby doesn't answer %s, so an outage of the archive could stop this cluster. "+
			"Keep %s, which renews the lease even after a move. If the standby is gone for good, %s",
			words.Count(nodes, "node"), words.List(leaseLocations(s.m.Standbys...)), release)}
	}
	return nil
}

// leaseLocationNotes names the nodes whose own archive doesn't renew a lease, and the locations that a promotion may not reach.
func (s *Survey) leaseLocationNotes() (notes []string) {
	if s.isBeingReplaced() {
		return nil
	}
	for _, standby := range s.m.Standbys {
		locations := leaseLocations(standby)
		var differing []string
		for _, n := range s.m.Nodes {
			if a := s.answers[n.ID]; a != nil && a.ArchiveLocation != "" && !slices.Contains(locations, a.ArchiveLocation) {
				differing = append(differing, n.Name)
			}
		}
		if differing != nil {
			notes = append(notes, fmt.Sprintf("While the standby is off, only %s can renew the region's lease, and the --archive of %s differs. "+
				`The lease follows once the standby answers, and "lately standby" reads the nodes' archive.`, words.List(locations), words.List(differing)))
		}
		if others := slices.DeleteFunc(locations, func(l string) bool { return l == standby.AnnouncedIn.Location }); len(others) > 0 {
			notes = append(notes, fmt.Sprintf("A promotion needs --old-region-is-off unless it reaches %s too, since that may be only a replica of the standby's %s. "+
				`Give the nodes and "lately standby" one path or URL that works for all of them.`, words.List(others), standby.AnnouncedIn.Location))
		}
	}
	return notes
}

func leaseLocations(standbys ...shardmap.Standby) (locations []string) {
	for _, standby := range standbys {
		for _, place := range standby.RenewsFrom {
			if !slices.Contains(locations, place.Location) {
				locations = append(locations, place.Location)
			}
		}
	}
	return locations
}
