package main

var topUpGuards = []guard{
	{"top-up: it needs every ID of its period", "tools/backfill", "engine/topup.go",
		" && p.From > st.unknownUpTo()", ""},
	{"top-up: a shard takes no row whose ID it has forgotten", "tools/backfill", "engine/import.go",
		" || u.time <= st.unknownUpTo()):", "):"},
	{"top-up: it knows no ID that a fill has given", "tools/backfill", "engine/topup.go",
		"max(st.forgottenUpTo(), st.idHold.filledUpTo)", "st.forgottenUpTo()"},
	{"top-up: a gap keeps the IDs of earlier tries", "tools/backfill", "engine/topup.go",
		"max(h.from-st.rememberIDs, 1)", "h.from"},
	{"top-up: a shard keeps its IDs until a new primary's mark", "tools/backfill", "engine/silentsenders.go",
		"\t\tst.awaitMark()\n", ""},
	{"top-up: a shard looks at its gaps before it forgets IDs", "tools/backfill", "engine/topup.go",
		" || h.from == 0 && st.ids.hasOverdue(st.idClock(), st.rememberIDs)", ""},
	{"top-up: a new primary says that a mark may follow", simulator, "replicaset/tailrescue.go",
		"if h.mayHaveToMark(g, roster) {", "if false {"},
	{"top-up: a recovery overtakes it", "tools/backfill", "engine/topup.go",
		"case t.RecoveredAt != st.cutoffs.recoveredAt:", "case false:"},
	{"top-up: it ends no loss that stands for wrong values", "tools/backfill", "engine/topup.go",
		` && l.stream != ""`, ""},
	{"top-up: a row that isn't sent stands for no event", "tools/backfill", "tools/backfill/topup.go",
		" && sorted[i].time >= e.from", ""},
}
