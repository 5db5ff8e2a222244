package main

var onDiskGuards = []guard{
	{"a deferred update is replayed as of its own stamp", "engine", "engine/workspace.go",
		"u.era, u.stamp, u.expectedFrom", "u.era, w.shard.stamp, u.expectedFrom"},
	{"a deferred update is replayed under its own schema", "engine", "engine/deferred.go",
		"d.eras = append(d.eras, past)", ""},
	{"a merge trims as of its cut", "engine", "engine/merge.go",
		"m.stamp, m.expectedFrom)", "st.stamp, st.late.expectedFrom)"},
	{"a merge evicts nothing that changed after its cut", "engine", "engine/merge.go",
		"held.changed() < m.generation && ", ""},
	{"a read skips the deferred updates that a file has", "engine", "engine/workspace.go",
		"home.merged", "home.evicted"},
	{"an erased entity's entry is void", "engine", "engine/record.go",
		"st.markAdopted(key)", ""},
	{"a full set in a file is flagged after a load", "engine", "engine/disksnapshot.go",
		"d, true, true, running", "d, true, false, running"},
	{"an answer without its page is flagged", "engine", "engine/answer.go",
		"v.lacksDisk && v.OnDisk", "false"},
	{"pending members are looked up again once the page has come", "engine", "engine/overlay.go",
		"b.lacksDisk != r.lacksDisk || ", ""},
	{"a failed read stops the shard", "engine", "engine/adopt.go",
		"st.failDisk(err)", ""},
}
