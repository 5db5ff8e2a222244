# A repair and a second fill took partial exports of filled events

State: fixed

An independent tester found it in release 1bcdac62, while the other fixes were made. An entity type was added and filled. A repair from a file with only the corrected row then turned sales of 10,000 into 101, and exited with 0. A second fill from a tenth of the history gave 10 for 100, complete.

**Cause.** A fill gives an event to only some objects, so the ledger makes a span for its time and doesn't count it. Both commands took a count of 0 to mean that there were no events.

**Fix.** A repair takes such a span for one with no count, and asks for `--events`. A fill needs rows at the times of each such span's first and last event, which a rerun has.
From rules 8 on, a shard marks the span unverifiable once it counts other events in it, or merges it with a span that does.

**Considered and dropped.** Marking every filled span unverifiable is simpler, but then a killed fill could not be run again without `--since`. Counting the events would make an import take them for saved in all objects.

**Cost.** One comparison for each saved update. A second fill can't see that events are missing from the midst of one span. Spans that were mixed before the upgrade still look counted.

**Tests.** `TestARepairOfFilledEventsNeedsTheirNumber` and `TestASecondFillNeedsTheEventsOfTheFirst`.
