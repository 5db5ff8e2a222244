package main

const catalogTests = "cluster/catalog"

var recoveryGuards = []guard{
	{"two recoveries of one map begin different lineages", catalogTests, "cluster/catalog/recovery.go",
		"ID: f.LineageID,", "ID: 7,"},
	{"only a descendant replaces a lineage", catalogTests, "cluster/shardmap/lineage.go",
		" || m.Forks[:ancestor.Generation].lineage() != ancestor", ""},
	{"a node with a change that a lineage lacks stays out of it", catalogTests, "cluster/shardmap/lineage.go",
		"version <= fork.After", "fork.After > 0"},
	{"give-up vouches for no disk that it gives up", "cluster/health", "cluster/health/giveup.go",
		" && !slices.Contains(lostDisks, id)", ""},
	{"a loss grows until an operator vouches", "engine", "engine/apply.go",
		"st.growOpenLoss(before)", ""},
	{"a job ends only on the history on which it began", "tools/backfill", "engine/control.go",
		"c.NamesHistory && c.RecoveredAt != st.cutoffs.recoveredAt", "false"},
}
