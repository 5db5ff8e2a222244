package main

var doublingGuards = []guard{
	{"doubling: a shard loads only its own parent", "engine", "engine/doubling.go",
		" || shard != codec.AncestorOf(st.shard, st.shards, shards)", ""},
	{"doubling: a child stores no sibling's entity", "engine", "engine/doubling.go",
		"return p.isParent() && !isNote(key)", "return false && !isNote(key)"},
	{"doubling: a child keeps its siblings' notes", "engine", "engine/doubling.go",
		"p.isParent() && !isNote(key) &&", "p.isParent() &&"},
	{"doubling: a child keeps the gaps of all entities", "engine", "engine/doubling.go",
		"entity != codec.AllEntities && !st.ownsHash(entity)", "!st.ownsHash(entity)"},
	{"doubling: a child's ledger is shared", "tools/backfill", "engine/doubling.go",
		"st.ledgers[i].Share(parent.Shards, st.shard == eldest)", "_ = eldest"},
	{"doubling: siblings must have opened at one place", "tools/backfill", "tools/backfill/siblings.go",
		"j.agreesOnAncestors(ctx, f); !agrees {", "j.agreesOnAncestors(ctx, f); !agrees && err != nil {"},
	{"doubling: a divided write stays in doubt", "client", "client/doubling.go",
		"w.inDoubt = w.inDoubt || w.attempts > w.replies", ""},
	{"doubling: a check's open reads move", "client", "client/doubling.go",
		"c.move(&r.op, r.query.Key())", "_ = r"},
	{"doubling: a write of several updates doesn't move whole", "client", "client/doubling.go",
		" || batch.Count > 1", ""},
}
