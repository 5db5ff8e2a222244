# A repair or a second fill takes a file that is slightly wrong

State: open

**Found by** the author of the fixes for [a repair with other times](a-repair-with-other-times-doubled-payments.md) and [a fill from wrong files](a-fill-of-an-added-type-took-wrong-files.md). Both cases gave wrong answers with no flag.
The fill is fixed, and the repair in part.

## A repair doubles an old event

The cluster had an old, lone event just after a repair's period, and the files had it just before the end. It counted twice.

**Cause.** A shard names only its latest events, and one event is too few for the comparison of times.

**Fix.** I had thought that this needs more in the ledger. But the tally of a span of one event is that event's name, and imports already search their files for it. A repair now does so for each such span outside its period, also with `--entity`.

**What remains.** An old event that shares its span, with one of the same minute or after a merge, has no name. If few others move with it, the files look just like ones that add a lost event, which is what repairs are for.
Naming every event would take eight bytes each, for as long as the longest `keep`. Spans that a doubling has shared have only the check of the named events. In an export with whole seconds, a shift of much less than a second can go unseen.

**Tests.** `TestARepairDoublesNoOldLoneEventThatItsFilesMoveIntoItsPeriod`, and `TestKnownARepairDoublesAnOldEventThatSharesItsSpan` for the rest.

## A second fill is short

It took files that lacked a few of the events which only the first fill had brought.

**Cause.** The ledger has the ends of such a span, and no count.

| Option | Verdict |
| --- | --- |
| The shard counts a fill's updates | A rerun, or a fill of another object, brings the same events, and the shard has no IDs to tell. |
| Compare with the sample in the first fill's note | It has 256 events, so it would pass the test and miss nearly every gap of a real file. |
| **The fill stores counts in the catalog** | Chosen. It needs no change in the shards. |

**Fix.** From rules 8 on, a fill records how many events of each entity type its files have in each of 256 stretches of time, which takes 0.3 to 1 KB. A later fill must have as many, except where a repair has followed.
As with any check by counts, an added row can hide a missing one. Fills of earlier releases have left no counts, and a recovery of the catalog may lose them.

**Cost.** An export from which erased keys are gone now needs `--force` there, as it does where the ledger counts. Each fill makes one more pass over its updates in memory, which I haven't timed.

**Tests.** `TestASecondFillRefusesFilesThatLackAnyEventOfTheFirst` and `TestASecondFillTakesFilesThatRightlyDifferFromTheFirsts`.
