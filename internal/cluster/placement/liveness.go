package placement

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// ReportEvery is how often a node repeats a report of silent peers.
	ReportEvery = 2 * time.Second
	// reportTTL is how long a report counts.
	reportTTL = 3 * ReportEvery
)

// Silence says for how long a node has heard nothing from a peer.
type Silence struct {
	Node shardmap.NodeID `json:"node"`
	For  time.Duration   `json:"for"`
}

// MassOutage reports whether so many nodes are silent that they share a cause,
// such as a lost zone. They will probably return, and the rest can't afford their copies. Nobody waits for a node that is
// being replaced already, so only active ones count.
func MassOutage(m *shardmap.Map, isSilent func(shardmap.NodeID) bool) bool {
	silent := 0
	for _, n := range m.Nodes {
		if n.State == shardmap.Active && isSilent(n.ID) {
			silent++
		}
	}
	return silent > max(1, len(m.Nodes)/5)
}

type silenceReport struct {
	at     time.Time
	silent []Silence
}

// silenceReports holds each node's latest report. Healthy nodes send none.
type silenceReports map[shardmap.NodeID]silenceReport

// silent gives the nodes that most of their living peers can't hear, and for
// how long that has been so. One broken link makes neither of its ends count as silent.
func (reports silenceReports) silent(m *shardmap.Map, now time.Time) map[shardmap.NodeID]time.Duration {
	reporters := map[shardmap.NodeID]map[shardmap.NodeID]time.Duration{}
	for from, report := range reports {
		if now.Sub(report.at) > reportTTL {
			delete(reports, from)
			continue
		}
		for _, s := range report.silent {
			if reporters[s.Node] == nil {
				reporters[s.Node] = map[shardmap.NodeID]time.Duration{}
			}
			reporters[s.Node][from] = s.For
		}
	}
	silent := map[shardmap.NodeID]time.Duration{}
	for node, by := range reporters {
		var durations []time.Duration
		living := 0
		for _, peer := range m.Peers(node) {
			if d, reported := by[peer]; reported {
				durations = append(durations, d)
				living++
			} else if reporters[peer] == nil {
				living++
			}
		}
		if majority := living/2 + 1; len(durations) >= majority {
			slices.Sort(durations)
			silent[node] = durations[len(durations)-majority]
		}
	}
	return silent
}
