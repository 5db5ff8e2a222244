# Refused events stop counting once they are too late, with no flag

State: fixed

Found by an independent tester, from a lead of [a sibling's](a-burst-that-is-just-too-early-passes.md) review. 18b4357 has it too.

**Steps.** One of three nodes is past its memory, so a shard refuses events. Send 50 checks that save after on one card, 400 ms apart, each stamped 298 s ago.

**Seen.** The counts levelled off at 8, complete and without `may_miss_concurrent`, so all 50 passed a limit of 10. If their gateway was killed and the shortage ended, ordinary checks counted from 1 again, with no flag at all.

**Cause.** A read judges the primary's kept updates anew, by its own time. One that had been counted turned too late and left the totals. Its sender heard only refusals, and so marked nothing for 30 s.

**Fix.** A read is incomplete if it finds the kept event of a check that saves after too late. Those end marked anyway, so the flag merely comes sooner.
In the tester's two cases, 8 and 10 attempts now pass without a flag.

**Considered.** Counting such an update on would give an exact count for a few seconds more. But its own retry would then be told that it counts, although no entry can save it.

**A wrong first try** took every update that wasn't admitted for a counted one. But an admitted update of an earlier schema loses that state, and [events that were late from the start were kept](rejected-early-events-count-later.md) too.
The judged load then found a false flag during a change of the schema, in 2 of 6 runs. An overlay now remembers which updates were kept.

**A second false flag** showed in the simulator. A new primary keeps the retries that it refuses, also those that were late from the start. It now leaves a retry that is out of time to its sender.
One seed in 10,000 had a third: a plain write's event, which another's check had counted. Nothing is promised of those, so they no longer flag.

**The simulator's judge** had excused the lack of any event that was within 5 s of being late, which hid this bug. It now excuses only one that no check has counted on that node, or that its entry has rejected.
In return it accepts a flag while an event that a check brought on time is unsaved and late.

**Test.** `TestARefusedEventThatBecomesTooLateStillFlagsItsEntity` in `internal/replicaset`. Since a check became [one operation](../one-operation.md), the flag is `may_miss_concurrent`.
