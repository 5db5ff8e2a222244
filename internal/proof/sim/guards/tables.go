package main

var tableGuards = []guard{
	{"tables: a silent load flags its table", "tools/load", "engine/loads.go",
		" || now-l.ActiveAt > codec.LoadSilence.Milliseconds()", ""},
	{"tables: an undated export revives no erased key", "tools/load", "tools/load/refusals.go",
		"err == nil && erased > 0", "false"},
	{"tables: nor one that has left the blocklists", "tools/load", "tools/load/erased.go",
		"len(erased.Blockings) > 0", "len(erased.Blockings) < 0"},
	{"tables: only a load that makes up for a killed one ends its flag", "tools/load", "tools/load/refusals.go",
		"case i >= 0:", "case i >= 0 && false:"},
	{"tables: only a load ends a stream's lack", "engine", "engine/cures.go",
		"st.rules < codec.RulesV8 || l.valueName() == \"\"", "true"},
	{"tables: a change removes its old row", "ingest", "ingest/tablerows.go",
		"if j.feedsTables && old.row != nil {", "if false {"},
}
