# Beside an outgrown node, one failure leaves shards with no primary

State: open

Found by an independent tester, in the unreleased change that [sets copies aside](../outgrown-nodes.md).

**How it showed.** With `--log-tail 64MiB`, n3 was outgrown and n1 was killed. 35 s later, 3 to 7 of 24 `primary_only` reads still failed, in three runs. Release 1bcdac62 answered all, by going far past n3's budget.

**Cause.** A new primary serves once a majority has logged its first entry. The logs no longer hold what n3 has missed, so n3 first needs a checkpoint, and has no memory to load it.

**What a fix needs.** A copy that logs and votes with no state at all. Lifting the bound on the fetch would bring back [the overshoot](a-returning-node-outgrows-its-memory.md).
Meanwhile the shard waits until n1 is back or replaced, or n3 is restarted with more memory.

**Test.** None yet. The simulator's fetches never fail for lack of memory.
