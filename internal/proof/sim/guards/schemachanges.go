package main

var schemaChangeGuards = []guard{
	{"overlap: added objects lack its updates", "engine", "engine/overlap.go",
		"return st.overlaps && o.AddedIn == st.schema.Version", "return false"},
	{"overlap: they lack events that are stamped ahead", "engine", "engine/overlap.go",
		"max(st.changedAt, st.stamp, st.newest+1)", "max(st.changedAt, st.stamp)"},
	{"overlap: an old command ends no later one", "engine", "engine/overlap.go",
		"!st.overlaps || version != st.schema.Version", "!st.overlaps"},
	{"fill: a shard notes the events that came late", "tools/backfill", "engine/lastchange.go",
		"st.lateIDs.filter.Add(u.event)", ""},
	{"fill: it reaches no object that lacks nothing", "tools/backfill", "engine/fillsonly.go",
		"completeFrom == 0 || st.rules >= codec.RulesV8 && u.time >= completeFrom", "completeFrom < 0"},
}
