# A restored backup served erased keys, and a vouch passed a part of an erasure

State: fixed

Found by an independent tester, in release a680ff8b.

**How it showed.** A restored backup answered at once, with every entity that had been erased since, flagged only as a gap. If the backup had run during an erasure, `lately vouch` exited with 0 while all 200 devices named the erased card.
By reading: after a promotion the vouch could refuse an erasure that was whole, and a refused `vouch --streams` said "Nothing was changed" after it had ended the takeover.

**Cause.** Only an archive's restore recorded a [takeover](../unfinished-takeovers.md), and only a promotion's vouch compared the shards. The vouch ended the takeover before its last refusal.

**Fix.** A backup's cluster has an unfinished takeover in its first map. It saves events, and answers no check until `restore --erasures-repeated` or the vouch. An archive of such a cluster owes the erasures too.
Both commands [compare the shards](../finding-partial-erasures.md), after every kind of takeover and after a recovery. The vouch ends the takeover last.

| Rejected | Why |
| --- | --- |
| Hold back only a cluster that had ever erased | The first erasure may be the one after the backup. |
| Take `--erasures-repeated` on the first run | It would go into scripts, and be false on the day that matters. The second run reads only the manifest. |
| Exit with 1 from the first run, as after a gap in an archive | This is the usual case. With 0, the last release's steps still run unchanged, since they end with a vouch. |

**Found in the fix, by an independent tester,** on three nodes, where the first tests had one.

- Each run returned before the other nodes had its map. In 4 of 4 runs a secondary read failed just after "The cluster answers checks". The node now spreads the map first, as it does a token's.
  A node applies it once it has saved it, so a check may still be refused for the time of one sync.
- Only primaries gave the reason for refusing a backup. The command asks them first and reports the last reply, so it retried for 30 seconds, and then said that a node doesn't lead the shard.
- The printed second run has no `--addr`. If it reached no node, it advised a first run. It now names the addresses that it has tried.

The restore command of release a680ff8b records no takeover, so its cluster answers at once, flagged, also on new nodes. We keep no code in the nodes for that.

**Test.** `TestARestoredBackupAnswersNoCheckUntilItsErasuresAreRepeated`, `TestEveryNodeOfARestoreKnowsWhetherErasuresAreOwed` and `TestARestoreAndAVouchWaitForAnErasureThatTheBackupHasInPart` in `internal/proof/e2e`, and `erasepartial_test.go` in `internal/tools/backfill`.

**Cost.** One more command before a restored backup answers.
