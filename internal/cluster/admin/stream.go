package admin

import (
	"cmp"
	"slices"
)

// StreamReport says how far behind a stream's slowest partition is.
type StreamReport struct {
	Name       string `json:"name"`
	Partitions int    `json:"partitions"`
	Slowest    int    `json:"slowest_partition"`
	LagMs      int64  `json:"lag_ms"`
}

// WorstStreams keeps the report with the greatest lag for each stream, in order of name.
func WorstStreams(reports []StreamReport) []StreamReport {
	slices.SortFunc(reports, func(a, b StreamReport) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.LagMs, a.LagMs)) })
	return slices.CompactFunc(reports, func(a, b StreamReport) bool { return a.Name == b.Name })
}
