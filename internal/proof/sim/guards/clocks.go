package main

var clockGuards = []guard{
	{"a lease must also hold by the caller's clock", simulator, "replicaset/frozenclock.go",
		"if s.ReceivedAt == 0 ||", "if true ||"},
	{"a caller on the node's own machine is no reference for its clock", simulator, "replicaset/frozenclock.go",
		"return caller != 0 &&", "return false &&"},
	{"a successor's promise must be newer than the read", simulator, "replicaset/frozenclock.go",
		"return r.Sent.ReceivedAt <= v.InterimFrom", "return true"},
	{"under the old rules it must hold by the caller's clock", simulator, "replicaset/frozenclock.go",
		"return r.Sent.latest(v.InterimFrom)", "return true || r.Sent.latest(v.InterimFrom)"},
	{"a clock that was slewed apart needs a majority", simulator, "replicaset/clock.go",
		" || v.slewedApart && v.agree <= v.disagree", ""},
	{"a start without one zone needs a clock that was trusted before", simulator, "replicaset/clock.go",
		"if !isWithin(h.now.skew()-h.store", "if false && !isWithin(h.now.skew()-h.store"},
}
