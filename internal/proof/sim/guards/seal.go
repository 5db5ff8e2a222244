package main

var sealGuards = []guard{
	{"seal: a sealed shard takes no event", "engine", "engine/admit.go", "st.isSealed, ", ""},
	{"seal: a sealed shard takes no other change", "engine", "engine/control.go", ", st.isSealed && !passesSeal(c.Kind)", ""},
	{"seal: it binds a copy whose map lacks it", simulator, "engine/read.go", " || s.store.isSealed", ""},
	{"seal: it outlives a restart", "engine", "engine/gaps.go", "st.seal.For != 0", "false"},
	{"seal: it counts only for its own standby", "engine", "engine/follow.go", "st.isSealed && st.seal.For == sealedFor", "st.isSealed"},
	{"seal: an old map neither sets nor lifts it", "engine", "engine/seal.go", "c.MapVersion <= st.seal.MapVersion", "false"},
	{"seal: a primary is settled first", simulator, "replicaset/seal.go", "l.rescue.isSettled && ", ""},
	{"seal: a failed tail is logged again first", simulator, "replicaset/seal.go", " && !l.rescue.hasFailed", ""},
	{"seal: it follows a last round", simulator, "replicaset/seal.go", "h.closeAdmission(g)", "h.touch(g)"},
	{"seal: it follows the primary's hints", simulator, "replicaset/seal.go",
		"entry = owed.Settlement(debts, unsealed.admitsUnsaved);", "entry = owed.Settlement(debts[:0], unsealed.admitsUnsaved);"},
	{"seal: it passes flags on", simulator, "replicaset/seal.go", "left > 0 {", "left < 0 && false {"},
	{"seal: a promoted primary takes its flags", simulator, "replicaset/tailflags.go", ".with(h.sealsFlags(g), h.now.Mono)", ""},
	{"seal: a side looks again after its write", "archive", "archive/seals.go", "return look()\n}", "return nil\n}"},
	{"seal: an empty location revokes nothing", "archive", "archive/seals.go", "!slices.Contains(names, name+claimSuffix)", "false"},
	{"seal: a promoted shard knows no earlier batch", "store", "store/resent.go", "codec.KindOf(command).Restores()", "false"},
	{"seal: a client compares no positions of two logs", "client", "client/write.go", "(isOfOtherLog || ", "(isOfOtherLog && false || "},
	{"seal: only a release lifts it", simulator, "replicaset/seal.go", " && !isUnreleased && h.shards.Version > s.logged.MapVersion", " && (!isUnreleased || true)"},
}
