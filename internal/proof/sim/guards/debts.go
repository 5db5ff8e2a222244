package main

var debtGuards = []guard{
	{"debts: a refused update is owed", simulator, "replicaset/check.go",
		"rp.owe(c, as.wallMs)", "_ = c"},
	{"debts: a holder adopts them", simulator, "replicaset/tailhold.go",
		"owed.In(b.Commands)", "owed.In(nil)"},
	{"debts: a stopping node saves them", simulator, "replicaset/debts.go",
		"h.store.SaveStop(record)", "_ = record"},
	{"debts: a former primary owes its unconfirmed batches", simulator, "replicaset/tailhold.go",
		"h.oweEarlierBatches(g, covered.Epoch)", "_ = covered"},
	{"debts: answers are flagged before a loss is marked", simulator, "replicaset/readpath.go",
		"r.Query.MayLackPending = v.MayLackPending", "_ = v"},
	{"debts: a held-back check waits until its attempt is told", simulator, "client/heldchecks.go",
		"if !isUntold {", "if true || !isUntold {"},
	{"debts: a primary that forgets its tail stops leading it", simulator, "replicaset/incarnation.go",
		"h.stopTailLead(g)", "_ = g"},
}
