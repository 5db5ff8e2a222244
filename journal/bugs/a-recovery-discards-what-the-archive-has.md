# A recovery discards what the archive has

State: fixed

Found by a review of release a680ff8b.

**How it showed.** One node was down while the other two saved 40 events and an erasure, archived them, and were lost. The status named only `lately recover`, which went on from the old copy. Its answers were flagged, but the events were gone, the erased card was back, and a plain restore then lacked them too.

**Cause.** The plan of a recovery compared only the nodes' copies.

**Fix.** The plan also reads where each shard's archived log ends. If that is past the surviving copy, the command refuses without asking, and prints the restore or promotion that keeps the entries. `--accept-loss` still went ahead, since scripts rely on it, and printed the `--as-of` that has them afterwards. [That was a mistake](a-recovery-replays-no-archive.md). The status names the archive beside the recovery.
An archive that doesn't answer, or has nothing of the shards, is reported and prevents no recovery.

An independent tester lost two nodes 25 seconds apart. The second had gone on leading other shards, so its last 32 segments had nothing of a shard that had stopped, and the plan left that shard out. The plan now also reads the lost nodes' log from each survivor's last stamp on. It also reports a node that runs without its cluster's archive, and the `--as-of` is by the node's clock, not the operator's.

**Not built.** Replaying the archived entries into the survivor would keep them in place. A copy takes entries only from its primary, so that needs [a new path into the log](../the-plan-of-a-recovery.md#why-there-is-no-replay).

**Test.** `TestARecoveryRefusesToDiscardWhatTheArchiveHas` in `internal/proof/e2e`.

**Cost.** A plan reads the lost nodes' segments since the survivors' ends, for up to 30 seconds. An idle shard's empty entries count as entries, so the command can refuse when no event is at stake.
