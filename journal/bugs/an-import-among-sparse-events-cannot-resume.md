# An interrupted import among a few earlier events can't be run again

State: fixed

Found by an independent tester.

`docs/import.md` says: "If an import is interrupted, run it again." An import that was accepted among sparse earlier events is refused on its rerun, with the same file and schema.
Nothing counts twice, and the printed repair is a way out, but it needs an export of all the period's events. Until then the period is half loaded. 18b4357 does the same.

## Steps

1. Start three nodes with 2 shards and daily buckets. Import 400 events spread over one day, with `--unique-ids`, in place of waiting until their IDs are forgotten.
2. Import 432,000 other events of that day. The import is accepted. Kill it once 300,000 count.
3. Run the same command again.

## Expected and seen

The rerun should load the rest. It is refused with "it can't tell which rows are new. If it has none of these rows, give --disjoint" (3 of 3 runs). With `--disjoint` on both runs it says
"--disjoint is wrong ... Leave out the files that were imported" (2 of 2), although the file is only 70% loaded. With no earlier events the rerun finishes (3 of 3).

## Cause

Every row of the first run lies between the earlier events' spans, so `chooseNote` (`internal/tools/backfill/import.go`) makes it a `noteImport`, which is resumed by the ledger, even under `--disjoint`.
Its own spans then fill the ledger, and `merge` (`internal/engine/ledger/ledger.go`) joins earlier events' spans across the times of rows that aren't sent yet. On the rerun those rows are undecided.

**A first step.** The refusal says what has happened, with or without `--disjoint`, and its repair covers the whole file. It had advised to leave out a file that was only partly loaded.

**Considered at first, and not built.** A merged span's tally can't be split into the earlier events and the rows that were sent, since a note has no room for every shard's tallies. Numbering the chunks of every such import would
let it resume, but a numbered chunk isn't checked against the ledger, so an import of the same rows beside it could count twice. That would trade a refusal for a wrong answer. A fix needs each shard to note how far a checked
import has come, and a rerun to prove that nothing else has reached the rest since.
That takes a new stored record, which every other import, repair, erasure and new stream would have to void. It would still not cover a file that overlaps saved events, since the merge also loses which of the unsent rows
those were. A mistake in it counts rows twice, where the refusal loses nothing.

A note could also keep each shard's tally from before the first run, and a rerun accept just the first rows that make up the difference. That proves itself, but only while no merge has crossed the period's edge on any shard,
which live traffic soon causes. It was not built either.

**A second cause.** Another independent tester showed that no merge is needed. Two live events and one row between them are enough: the row joins their span, and once IDs are forgotten no part of the file matches its sums.

**Fix.** From rules 6 on, [each shard keeps the import's plan, and how far it has come](../unfinished-imports.md). A rerun is still refused, with a repair, where nobody can tell: another sender has since saved events of the period, or an unsent row could still have come live and its span's IDs are forgotten.

**Test.** In `internal/tools/backfill`: `TestAnImportAmongSparseEventsCanBeRunAgain`, `TestAnImportBesideLiveEventsCanBeKilledAtAnyCommandAndRunAgain`, `TestALateLiveEventDoesNotSpoilAKilledImport` and `TestAnImportIsNotResumedOverRowsThatAnotherSenderMayHaveBrought`.

**Cost.** A shard whose rows were told apart by IDs is compared once more.
