# A repair or a second fill takes a file that is slightly wrong

State: open

**Found by** the author of the fixes for [a repair with other times](a-repair-with-other-times-doubled-payments.md) and [a fill from wrong files](a-fill-of-an-added-type-took-wrong-files.md). Both cases give wrong answers with no flag.

| How it shows | Cause | Test |
| --- | --- | --- |
| The cluster has an old, lone event just after a repair's period, and the files have it just before the end. It counts twice. | A shard names only its latest events, and one event is too few for the comparison of times. | `TestKnownARepairDoublesAnOldLoneEventThatItsFilesPutBeforeItsEnd` |
| A second fill takes files that lack a few of the events which only the first fill brought. | The ledger has the ends of such a span, and no count. | `TestKnownASecondFillTakesFilesThatLackAnEventInTheMidstOfASpan` |

A repair with `--entity`, or of spans that a doubling has shared, has only the check of the named events. In an export with whole seconds, a shift of much less than a second can go unseen.

**Fix.** None has been tried. Each needs more in the ledger.
