package main

var annexGuards = []guard{
	{"annexes: their copy is no candidate", "replica", "replica/election.go",
		"c.annex == nil && c.Replayed()", "c.Replayed()"},
	{"annexes: their copy votes by their end", "replica", "replica/election.go",
		"!m.End.Before(annexEnd) && ", "annexEnd.Index+1 != 0 && "},
	{"annexes: their copy takes no tail in an exchange", "replica", "replica/quorum.go",
		"if !level || c.annex != nil {", "if !level {"},
	{"annexes: one begins only after a commit that needed none", "replica", "replica/annexstream.go",
		"c.wholeCommit >= c.applied && ", ""},
	{"annexes: none commits during a change of voters", "replica", "replica/annexstream.go",
		"|| slices.ContainsFunc(c.MembershipsInForce(), differs)", "|| false && slices.ContainsFunc(c.MembershipsInForce(), differs)"},
	{"annexes: their copy fsyncs before it acknowledges", "replica", "replica/annex.go",
		"c.sendDurable(m.From, &Message{Kind: AnnexAck", "c.send(m.From, &Message{Kind: AnnexAck"},
	{"annexes: a stand-in is told of their end", simulator, "replica/quorum.go",
		"Commit: c.verified(), End: c.end(),", "Commit: c.verified(), End: c.log.end(),"},
	{"annexes: the node's log keeps them", simulator, "replicaset/checkpointer.go",
		"g.copy.AnnexPin(); ok {", "g.copy.AnnexPin(); ok && false {"},
	{"annexes: none begins under earlier rules", simulator, "replicaset/annex.go",
		"Rules >= codec.RulesV8", "Rules >= codec.RulesV7"},
}
