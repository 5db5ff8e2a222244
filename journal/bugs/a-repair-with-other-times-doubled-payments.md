# A repair with other times doubled payments

State: fixed

An independent tester found it in release 1bcdac62. A consumer took each payment's time from its commit, as the manual said, and the export of history had only `created_at`. The import was refused for its other times, and printed a repair.
That exited with 0, and counted twice each payment that had begun before the period's end and committed after it: 900 for 800, trusted.

**Cause.** A repair looked for its events outside its period only by their IDs. It must wait 10 minutes behind a stream, and the shards have forgotten them by then. Only an import looked for moved events in the ledger.

**Fix.** A repair is refused if the cluster has events just beyond one of its ends, and the files have the events just inside at other times. The message says to have the sender use the files' time first, and how far the repair must then reach.
Three things show other times, and each covers traffic that the others miss:

| Sign | Fails if |
| --- | --- |
| An event beyond the end that the shard still names, as it does the first 64 of each minute. | the period is old: a busy shard names about an hour's. |
| Consecutive rows with a span's checksum of values, and another of times. | overlapping transactions have changed the order at every minute's end. |
| About as many rows as events, no span that matches, and the spans' first and last times no more often in the files than by chance. | the six spans nearest to that end have under 50 events. |

Files whose times are only cut to whole seconds have the same events in each minute, and pass. If they correct or add events too, they pass when each compared span has no fewer rows than events, and rows in its first and last second. So in whole seconds a shift of much less than a second can go unseen.

**A wrong turn.** The first version refused whenever the files lacked a saved event's time near an end. That is also true of any repair that replaces wrong events there, and 27 seeds of the
property tests met that refusal needlessly. Flagging the spans past the ends would have left every such repair with a gap that only the next repair moves on.

**Cost.** A repair asks each shard one more question, and goes through the rows of 10 minutes at each end a few times. An old, lone event that was saved beyond the end under another time still can't be found, as for an import.

**Tests.** `TestARepairWithOtherTimesDoublesNoEventAtItsEnd` has a case for each sign, and follows the advice to the right sum. `TestARepairAmidOtherEventsMayAddSomeAndCutTheirTimes` has what must pass.
