package main

var dataFileGuards = []guard{
	{"a log opens from its floor, past a leftover segment", "store", "store/open.go",
		", Floor: floorOf", ""},
	{"a purge goes by what was evicted at its cut", "store", "engine/purge.go",
		".evicted, 1)", ".merged, 1)"},
	{"a checkpoint keeps the data files that merges replace", "store", "store/checkpoint.go",
		"c.store.data.holdFor(c.Checkpoint, c.files)", ""},
	{"a read keeps its data file from being overwritten", "store", "store/machinefiles.go",
		"file.users.Add(-1) == 0", "file.users.Add(-1) >= 0"},
	{"a copy with a damaged data file keeps its log", simulator, "replicaset/checkpointer.go",
		" && g.machine.Damage() == nil", ""},
	{"a damaged data file is sent to no peer", simulator, "store/dataformat.go",
		"!bytes.Equal(trailer, s.dataTrailer(file.ID, checksum))", "bytes.Equal(trailer, nil)"},
}
