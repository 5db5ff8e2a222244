package shardmap

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Lineage names one history of a cluster. A recovery of the catalog begins a new one, since the catalog that it gives up may go on
// behind a cut, and hand out the same versions and IDs with other meanings. Those numbers compare only within a lineage.
//
// The zero value is the lineage with which every cluster begins.
type Lineage struct {
	// Generation counts the recoveries that led to the lineage. No node or client moves to a lower one.
	Generation int
	// ID is random, so that two recoveries which don't know of each other differ.
	ID uint64
}

// ErrOtherLineage means that a map is of the same cluster, but neither of the known lineage nor of one that descends from it.
var ErrOtherLineage = errors.New("the map is of another lineage of the cluster")

// String gives the form that ParseLineage reads, such as "1-9f86d081884c7d65".
func (l Lineage) String() string { return fmt.Sprintf("%d-%x", l.Generation, l.ID) }

// ParseLineage reverses Lineage.String.
func ParseLineage(text string) (Lineage, error) {
	before, after, _ := strings.Cut(text, "-")
	generation, badGeneration := strconv.ParseUint(before, 10, 31)
	id, badID := strconv.ParseUint(after, 16, 64)
	if badGeneration != nil || badID != nil {
		return Lineage{}, errors.New("a lineage is a generation, a hyphen and a hexadecimal ID")
	}
	return Lineage{int(generation), id}, nil
}

// Fork records the recovery, or the restore from an archive, that began a lineage.
type Fork struct {
	// ID is that of the new lineage.
	ID uint64 `json:"id,string"`
	// After is the last version of the map that the lineage shares with its parent.
	After uint64 `json:"after"`
	// At is the time of the recovery, in Unix milliseconds.
	At int64 `json:"at"`
	// Replaced is 0 for a recovery. Otherwise the lineage was built from an archive on nodes of its own, and this is the parent's NodesEver.
	Replaced int `json:"replaced,omitempty"`
	// Standby tells such a lineage that waits for a promotion from one that is only being restored.
	Standby bool `json:"standby,omitempty"`
}

// Forks lists the recoveries that led to a lineage, oldest first.
type Forks []Fork

func (f Forks) lineage() Lineage {
	if len(f) == 0 {
		return Lineage{}
	}
	return Lineage{len(f), f[len(f)-1].ID}
}

// Lineage returns the map's lineage.
func (m *Map) Lineage() Lineage { return m.Forks.lineage() }

// FoundingLineage returns the lineage in which the cluster's present set of nodes began: the last that was built from an archive.
func (m *Map) FoundingLineage() Lineage {
	forks := m.Forks
	for len(forks) > 0 && forks[len(forks)-1].Replaced == 0 {
		forks = forks[:len(forks)-1]
	}
	return forks.lineage()
}

// WasPromotedFrom reports whether the cluster's present nodes took the place of those of exactly this lineage.
func (m *Map) WasPromotedFrom(l Lineage) bool {
	_, descends := m.ForkFrom(l)
	return descends && m.FoundingLineage().Generation == l.Generation+1
}

// FollowsArchive reports whether the cluster is a standby, or is being restored from an archive.
func (m *Map) FollowsArchive() bool {
	return m.Restoring && len(m.Forks) > 0 && m.FoundingLineage() == m.Lineage()
}

// IsStandby reports whether the cluster follows an archive until it is promoted.
func (m *Map) IsStandby() bool { return m.FollowsArchive() && m.Forks[len(m.Forks)-1].Standby }

// NodesEver counts the present and former members.
func (m *Map) NodesEver() int { return len(m.Nodes) + len(m.Removed) }

// ForkFrom returns the recovery at which the map's history left a lineage. found is false unless that is one of its ancestors.
func (m *Map) ForkFrom(ancestor Lineage) (_ Fork, found bool) {
	if ancestor.Generation >= len(m.Forks) || m.Forks[:ancestor.Generation].lineage() != ancestor {
		return Fork{}, false
	}
	return m.Forks[ancestor.Generation], true
}

// Continues reports whether the map is of a lineage, or of one that descends from it.
func (m *Map) Continues(l Lineage) bool {
	_, descends := m.ForkFrom(l)
	return descends || m.Lineage() == l
}

// Supersedes reports whether the map is a later version of another's lineage, or of a lineage that descends from it.
func (m *Map) Supersedes(old *Map) bool {
	if m.Lineage() == old.Lineage() {
		return m.Version > old.Version
	}
	return m.Continues(old.Lineage())
}

// Includes reports whether a version that a lineage has published is part of the map's history.
func (m *Map) Includes(l Lineage, version uint64) bool {
	if fork, descends := m.ForkFrom(l); descends {
		return version <= fork.After
	}
	return m.Lineage() == l && version <= m.Version
}

// GivesUp reports whether the map, which takes the place of a node's own, excludes that node, and since when. It does if a recovery has
// named the node, or if the node has taken changes from a catalog that a recovery has given up. A promoted standby excludes
// all nodes of the cluster that it replaces.
func (m *Map) GivesUp(id NodeID, own *Map) (since int64, excluded bool) {
	if n, _ := m.record(id); m.FoundingLineage() == own.FoundingLineage() && m.Includes(own.Lineage(), own.Version) {
		return n.GivenUpAt, n.IsGivenUp()
	}
	return m.Forks.partedFrom(own.Forks), true
}

// partedFrom returns the time of the first fork that only one of two lineages has.
func (f Forks) partedFrom(other Forks) int64 {
	for len(f) > 0 && len(other) > 0 && f[0].ID == other[0].ID {
		f, other = f[1:], other[1:]
	}
	var first int64
	for _, rest := range []Forks{f, other} {
		if len(rest) > 0 && (first == 0 || rest[0].At < first) {
			first = rest[0].At
		}
	}
	return first
}

// Fences counts the catalogs and the nodes that recoveries and promotions have given up. It never falls along one history, so a map with fewer
// than a caller has seen may be that of a node which was given up.
func (m *Map) Fences() int {
	fences := len(m.Forks)
	for _, fork := range m.Forks {
		fences += fork.Replaced
	}
	for _, nodes := range [...][]Node{m.Nodes, m.Removed} {
		for i := range nodes {
			if nodes[i].IsGivenUp() {
				fences++
			}
		}
	}
	return fences
}
