# Two checks that save in different ways get the same count

State: fixed

Found by an independent tester before the release, by reading [the one-operation check](../one-operation.md).

**Steps.** On a healthy cluster, race checks on one card. Half save after, and half save first with no `exclude_event`.

**Seen.** The 1,975th unflagged check counted 1,974, so one attempt too many passes a limit. At 25,000 calls a second, that happened twice in one run of 25 s, and 15 times in one of 40 s.

**Cause.** A check holds its shard's pending list from its answer until its event is admitted. A check that saves first and excludes nothing is answered after its commit, so the node admitted its event
like any write, without that lock. If it came in between, and the round was sealed there, the first check had been answered without it, and it was answered before the first's event was applied.

**Fix.** The node admits such an event under the same lock (`ReadPath.BetweenChecks`). The check may now wait for another's answer, as all other checks with an event do. Plain writes still don't.
Answering it before its admission too would also work, but would cost it an overlay, and its value would no longer be that of its position.

**Tests.** `TestOfTwoChecksThatSaveInDifferentWaysOneCountsTheOther` on real processes failed in five runs of five without the fix. A first version with only small answers never failed.
`TestNoChecksEventIsAdmittedBetweenAnotherChecksAnswerAndEvent` is in `internal/replicaset`.
