# Answers counted events that checks had rejected as too early

State: fixed

Found by an independent tester's record check, before the fifth release. Those runs were never traced, and their records are gone.

**How it showed.** Beside changes of the schema, answers counted events of checks that saved first and were rejected as too early, over a second later: 13 and 5 answers in two sets of 20 runs.

**Cause,** by reading. An event that is too early comes on time by waiting, so whatever keeps it can count it later. Such a check then showed its event to the primary [before it was admitted](an-excluded-event-ends-unmarked.md), and a change of the schema kept it there.

**Fix.** That path went when a check became [one operation](../one-operation.md). Four places keep an unsaved event today, and each refuses an early one:

| place | guard |
| --- | --- |
| A hint of a refused event | A check that saves first leaves none, and any other only if its read counted the event. |
| A hint of a failed entry | [None that a check has called too early](a-failed-entry-forgot-a-nearly-early-event.md). |
| A deposit | [None within a second of either limit](rejected-early-events-count-later.md). |
| The log, after a stall | An event that a check [called too early](a-result-misstates-its-event.md) isn't admitted. |

**Tried again.** Three nodes and a gateway took 15,765 checks that were stamped 62.5 to 64 s ahead, two thirds of them saving first, beside 43 changes of the schema.
All were rejected, and none of 17,133 racing answers about their cards counted one.

**Tests.** `TestEventsThatAreOutOfTimeBecomeNoHints` in `internal/replicaset`, and `TestAnEventThatACheckCalledTooEarlyIsNeverLogged` in the simulator.
