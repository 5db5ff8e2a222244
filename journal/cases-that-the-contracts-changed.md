# Cases that the contracts changed

Version 5 changed several contracts, and any of those changes could bring a fixed bug back. So an independent tester ran 184 reproductions of earlier bugs against `cb41839e`,
on real processes. Those of overload and of a full node need quiet cores, and were left out. 169 passed. The other 15 are below, each with the test on real processes that now stands for it.

## One fix is undone

After a lost reply, `exclude_event` again counts the check's own first try, in an answer that is incomplete. That is [a cost of one operation](one-operation.md).
`TestAValueThatCannotLeaveOutItsOwnFirstTryIsIncomplete` is **weaker** than the reproduction, which wanted the exact value. It requires the flag, now on the last sighting too.

## Six cases that version 5 stops

The tester found no equal test on real processes for any of them, so these tests are new.

| Case | Why it stops | Test |
| --- | --- | --- |
| After all clocks were a day ahead, a later payment counts, and an erased key leaves the files (two cases) | The erasure waits for an event that is 55 s ahead, and the caller gave up after 40 s. Both pass with 100 s. | `TestErasuresAfterAllClocksWereADayAhead` |
| An erased key leaves a node whose clock is behind | The same. | `TestAnErasedKeyLeavesANodeWhoseClockIsADayBehind` |
| A payment just after an erasure comes only by a repair | That wait puts the payment beyond the repaired period, as it does that of a card that was never erased. | `TestPaymentsJustAfterAnErasureCountThoughTheyComeByFile`. Its import always runs, and its repair only with `-patient`. |
| A node dies with pending events just after an upgrade's switch | It upgraded a serving cluster of the second release, which is [refused](serving-only-the-last-release.md). It passes from the last release. | `TestPendingEventsOutliveTheirNodeJustAfterAnUpgradesSwitch` |
| A slow restore flags its first shards until its end | A pipe stood for a slow file, and gave its bytes once before the load. The check of a backup now opens each file twice. It passes if the pipe serves both. | `TestASlowRestoreFlagsAllShardsUntilItsEnd` |

The tests of clocks shift only the clock that a node's shards use, where the reproductions shifted the whole process's. The tests' early event is 5 s ahead, to keep the wait short.
Both fail if a checkpoint ignores the monotonic clock, and the first also if a rewind leaves erasures in the future. The test of the switch fails if a node does not wait for its own commit.
The other two were not tried against a broken program.

## Eight cases that the last release stopped too

| Case | Why it stops | Test |
| --- | --- | --- |
| `recover` beside nodes that are only cut off | It is refused. | `TestRecoverRefusesToGiveUpNodesThatItReaches`, `TestEventsSavedBesideARecoveryMakeTheirPeriodIncomplete` |
| An erasure is repeated after a restore, without its time (two cases) | It is refused. One case ignores that, and vouches falsely. | `TestARestoresStepsKeepThePaymentsThatFollowedAnErasure`, whose repair needs `-patient` |
| A restore revives a replaced token | The leaked token is refused, and so is the case's own first token. | `TestARestoreKeepsRevokedTokensRevoked` |
| A gateway strands an idle token after a restore | The restore has revoked the first tokens. | `TestAllOfAGatewaysTokensFollowARestore` |
| A burst's flag ends while a sender still retries | The case expects an unflagged answer, and all are flagged. | None since [the tail](the-tail.md), which saves those attempts at the election. |
| A `--disjoint` import goes on after a repair | The import stops with an error, and the case wants the rows that it didn't load. | `TestARepairBesideADisjointImport` |
| Debezium's `ts_ms` is taken for the event's time | The mapping is refused. | `TestAChangedKeyIsNoNewEventAndTheConnectorsTimeIsRefused` |
