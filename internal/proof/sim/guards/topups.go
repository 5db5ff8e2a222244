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
	{"top-up: a recovery overtakes it", "tools/backfill", "engine/topup.go",
		"case t.RecoveredAt != st.cutoffs.recoveredAt:", "case false:"},
	{"top-up: it ends no loss that stands for wrong values", "tools/backfill", "engine/topup.go",
		` && l.stream != ""`, ""},
	{"top-up: a row that isn't sent stands for no event", "tools/backfill", "tools/backfill/topup.go",
		" && sorted[i].time >= e.from", ""},
}
