# Beside an outgrown node, one failure left shards with no primary

State: fixed

Found by an independent tester, in the unreleased change that [sets copies aside](../outgrown-nodes.md).

**How it showed.** With `--log-tail 64MiB`, n3 was outgrown and n1 was killed. 35 s later, 3 to 7 of 24 `primary_only` reads still failed, in three runs. Release 1bcdac62 answered all, by going far past n3's budget.

**Cause.** A new primary serves once a majority has logged its first entry. The logs no longer hold what n3 has missed, so n3 first needs a checkpoint, and has no memory to load it.

**Fix.** n3 now acknowledges that entry in [an annex](../an-annex-for-new-entries.md), which needs no state. Lifting the bound on the fetch would have brought back [the overshoot](a-returning-node-outgrows-its-memory.md).
In the tester's script, no read failed from 3 s after the kill on. The shards still refuse events until n1 is back, since only one copy could apply them.

**Test.** `TestAShardIsLedBesideAnOutgrownNodeThatCannotLoad`, in the simulator.
