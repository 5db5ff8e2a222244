package main

const shipTests = "archive/ship"

var archiveGuards = []guard{
	{"a cut stretch of the log claims no entries that it lacks", "archive/ship", "archive/ship/tail.go",
		"s.end = s.after", ""},
	{"a follower takes only entries that join its log", "engine", "engine/follow.go",
		" || !s.following.at.Reaches(c.At)", ""},
	{"a replaced cluster's stop ends no earlier gap", "engine", "engine/follow.go",
		"st.openLoss = openUntilVouch", "st.openLoss = 0"},
	{"a replaced cluster has stopped only with the nodes that it took later", "archive", "archive/stops.go",
		" || slices.ContainsFunc(other.Members, mayServe)", ""},
	{"the archive is whole only up to a gap", shipTests, "archive/ship/progress.go",
		" && p.Whole.Reaches(sent.after)", ""},
	{"a restore needs the catalog that the log names", shipTests, "archive/catalog.go",
		" || catalogs[len(catalogs)-1] < named.version()", ""},
}
