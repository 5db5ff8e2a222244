# The judges excuse some bugs

State: fixed

Found by a review of the tests and the manual.

**How it shows.** `lately verify` and the simulator passed while pending events were lost, and while bursts passed their limit with no flag.

**Cause.** In `internal/proof/verify/judge`, `judgeRacingAfter` compares only checks within 1.5 s, `pendingSince` excuses events near the limit of lateness, and `judgeRetry` accepts `unknown` for any retry. The simulator's `couldReachNewPrimaries` excuses a sender that was cut off.

**Fix.** Each excuse goes with its bug. `judgeRacingAfter` compares checks within 25 s, `pendingSince` holds every `pending` event to the promise, and `couldReachNewPrimaries` is gone. `judgeRetry` accepts `unknown` only from a call that didn't wait, was refused for load, used half of its timeout, lost its connection or met a fault. `judgePositions` wants equal answers at equal positions.

**Test.** In `internal/proof/verify/judge`, `TestABurstIsJudgedForAsLongAsItsEventsArePending` fails with the span of 1.5 s, and the cases "retry is unknown with no cause" and "two answers at one position" cover the last two.

## Two excuses that were still too wide

A review found that any schema change excused a flag for ever, on every entity with an earlier event that was never saved, which a rejected one is. And an `unknown` retry passed if its call had no timeout, as
the late result of a check's event hasn't, or if the record listed no fault, as in the stress tests and with `--addr`.

The flag needs a try from before the change that a copy may still hold, and a restart of the node that answered or nine changes since. A check's event must have had its sender's time. A record says whether it lists
all faults, and if it doesn't, another call within 5 s must have failed or shown a new epoch. That takes format 4, and in older records any retry may be `unknown`.

Nine cases of `excuses_test.go` failed before for leniency. The manual lacked that cause of a flag, and has it.

## A limit that was too narrow

The simulator's `expectNormal` once failed a call that had waited 530 ms for a map. The simulator had drawn that delay itself: one request in 64 takes up to 40 latencies, which is all that the limit allows for a call's messages together.
That didn't recur in 60,000 seeds, but with every map of that phase so delayed, at least 9 of 8,000 failed. So the test was wrong. It leaves out the time for which the caller's own map was delayed beyond the usual during the call, and
keeps its limit and its random draws.

## Flags and refusals with no cause

A later review listed every test that had been loosened. Three excuses of `lately verify` could hide a bug, and one had: a checkout declines on `hot_key`, and the judge took that for any key.

| Excuse | Now | Test |
| --- | --- | --- |
| `hot_key` wherever `overloaded` was allowed | One of the check's keys must have had 160 reads in the last 3 s. A record keeps the questions of failed calls for that. | `TestHotKeyNeedsABusyKey` |
| `may_miss_concurrent` on any check that saves | It needs a fault, a schema change, or a slow or failed call within the manual's times, or an event near its limits. So it must also end. A watched cluster's faults are unknown, and it is not judged there. | `TestMayMissNeedsARecentCause` |
| An answer that lacks the disk was not judged | It keeps its upper bound. | `TestAnAnswerThatLacksTheDiskMayOnlyBeLow` |

The simulator's oracle skipped freshness for every incomplete answer. Now only a recovery or a late disk excuses the lack of a saved event. It also guessed from an event's age that the log had rejected it,
and now reads the entry's stamp. The bound on a slow fleet's packets had risen from 1.15 to 1.4 for the sake of a new case, and the old case has 1.15 again.

## A second reading

| Too loose | Now |
| --- | --- |
| 160 reads in 3 s excused `hot_key` for a key with a third of the manual's rate. | The reads must also be able to arrive at 16 in 100 ms. |
| A promotion's load stops altering its repeats, so the promoted cluster might never meet a changed event. | Every restored or promoted cluster gets repeats with another time and another amount, of writes that it must have. |
| `TestARejectedEventThatFlagsItsCardIsLogged` skipped itself at a failover, and passed if nothing was logged or flagged. | It tries further IDs until one is rejected, and that one must be logged. |
| Three cases of stored data were deleted with the support for the fourth release's programs. | They are back: that program's backup of checks that it can't read, the fifth release's backup from before its switch, and a second recovery from a single disk with rules 4. |

## Flags that never had to end

Any slow call or `unknown` write excused `may_miss_concurrent` on every answer for 81 s. The load aims some writes at secondaries on purpose, and their late results are `unknown`, so that excuse held throughout every run.
A slow call now excuses the second around it, an unsaved event its own entities, and a new primary its shard for 41 s. Only a refusal for load and a change of the schema still excuse all answers for 81 s.

We recorded three clusters side by side on three cores, for 200 s each, and judged them as if they had had no fault. All of their flags have a cause under the new rule.

| Pauses of random processes | Flagged answers | Other answers on which a flag would have passed |
| --- | --- | --- |
| None, but four primaries changed | 423 | 46% |
| Up to 0.45 s, every 5 s | 649 | 71% |
| Up to 2.5 s, every 15 s | 3,924 | 93% |

A crash of several nodes also excused any incomplete answer, as a mark of its whole shard. That no longer holds if the shard, at the same position, called as long a window of that object complete.
The new cases are in `TestMayMissNeedsARecentCause` and `TestAShardsMarkNeedsTheLossOfTwoMemoriesAndAWindowThatReachesIt`.

## A third reading

| Too loose | Now |
| --- | --- |
| A repair in `TestRepairThroughAKillAndAFailover` could take for ever to begin. | It has 30 s again, or three times what two imports of its rows took, if that is more. |
| The test of a revoked token had lost its restart. | The restart is back. |
| The test of a stream's outage stopped its nodes cleanly after pending events. | It also kills them all, and wants exact values. Only a mark for pending events may flag those. |
| A caller's test of a rollback loses 20 entries. | It has to, since [an election hides fewer](../the-archive-as-a-witness.md#callers-as-witnesses). `TestAShardThatIsOneEntryBehindStaysRefused` holds the client to one. |
| A test of upgrades let a recovered node save its map before the kill. | Only the fourth release's node gets that time. |
| The property test of imports judged no answer after its last `vouch`. | It does unless a job is still undone, which makes the `vouch` false. |
