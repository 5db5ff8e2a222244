package main

const historyTests = "tools/backfill"

var erasureGuards = []guard{
	{"a shard refuses a chunk that an erasure has overtaken", "tools/backfill", "engine/erasedchunks.go",
		"return codec.ErasedMeanwhile", "return codec.Saved"},
	{"a shard refuses a cutoff that an event has passed", historyTests, "engine/cutoff.go",
		"c.Action == codec.ProposeCutoff && st.newest > slices.Min(c.Times)", "false"},
	{"a record from before a cutoff goes before its next update", historyTests, "engine/admit.go",
		"valid && st.dropIfCutOff(u.key)", "false"},
	{"the short way for live updates heeds a pending cutoff", historyTests, "engine/live.go",
		"st.cutoffIn(st.cutoffs.pending, key) > 0 || ", ""},
	{"a repeat drops whole records only if no event is later", historyTests, "engine/cutoff.go",
		"v.upTo < st.newest || ", ""},
	{"finishing an older erasure keeps a bucket that may have later events", historyTests, "engine/erase.go",
		"c.Time <= st.cutoffs.olderUpTo", "false"},
	{"an erasure has large copies checkpointed", simulator, "replicaset/group.go",
		"t.ErasedAt != 0", "false"},
	{"a purge replaces a checkpoint that was under way", simulator, "replicaset/checkpointer.go",
		"h.checkpointer.cutAt}", "h.now.Mono}"},
	{"an erasure passes the cutoff that a failed call left on some shards", historyTests, "erasure/erase.go",
		" || t.pending > last.Time", ""},
	{"an erasure waits for its cutoff to pass", historyTests, "erasure/block.go",
		"slowest.Now > latest", "slowest.Now > 0"},
	{"a stream brings no event from before an evicted erasure", historyTests, "engine/stretch.go",
		"u.time < st.cutoffs.unblockedBefore", "false"},
	{"a restore answers no check while it owes erasures", simulator, "replicaset/readpath.go",
		"rp.mayHoldErased.Load() && ", "false && "},
	{"an import's block doesn't count as a shard's part of an erasure", historyTests, "engine/searches.go",
		" || timeIn(st.unsearched.imported, v.hash) >= v.upTo", ""},
	{"a closed catalog takes all the records of a full one", "cluster/catalog", "cluster/catalog/jobs.go",
		"size > limit && !copies", "size > limit && (copies || true)"},
}
