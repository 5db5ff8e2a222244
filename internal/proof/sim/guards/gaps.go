package main

var gapGuards = []guard{
	{"gaps: a stream's lag spares only the objects that it doesn't feed", "engine", "engine/carried.go",
		"st.mayFeed(st.streams.list[i].Carries, v.object)", "len(st.streams.list[i].Carries) == 0"},
	{"gaps: a client that can't read a cause gets none", "engine", "engine/causes.go",
		"if v.ask.WantsCause {", "if true {"},
	{"gaps: an event disproves a declaration", "tools/backfill", "engine/stretch.go",
		"c.testDeclaration(u)", ""},
	{"gaps: a record that contradicts the declaration isn't narrowed by it", "tools/backfill", "tools/consume/lacks.go",
		" && (!r.wasDecoded || !r.decoder.ContradictsCarries())", ""},
	{"gaps: a correction changes nothing that an object has taken", "tools/backfill", "engine/correction.go",
		" && st.hashTaken(u, mark) == mark.taken", ""},
	{"gaps: an update's ID ends no mark", "tools/backfill", "tools/consume/missed.go",
		" && !r.decoder.IsUpdate()", ""},
	{"gaps: streams end no mark until all are named", "engine", "engine/streamhealing.go",
		" || !m.healing.areAllThere", ""},
	{"gaps: streams wait for late records", "engine", "engine/streamhealing.go",
		"st.provedReached() - maxLateness", "st.provedReached()"},
	{"gaps: streams end no dead letter's span", "engine", "engine/recordmarks.go",
		"st.missing.keepFromStreams(m.Period)", ""},
	{"gaps: streams end no span of an older consumer", "engine", "engine/stretch.go",
		"isRoutine && !c.MarksRejections", "isRoutine && false"},
}
