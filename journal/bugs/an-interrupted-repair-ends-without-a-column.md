# An interrupted repair can be finished with a file that lacks a column

State: fixed

Found by a code review, and reproduced on real processes.

**Steps.** Start three nodes. `card` has a count, and sums of `amount` and of `refund`.

1. Import 300,000 events, of which one of the last has a refund of 700.
2. Repair their period from the same file, and kill the command once the refund has been removed.
3. Repair it from a file with the same events, and no column `refund`.

**Expected.** A refusal, which the same file gets before step 2. **Seen,** in 1 of 1 runs: it exits with 0, and the card's refunds are 0, complete.

**Cause.** `checkColumns` in `internal/tools/backfill/columns.go` goes by what the shards hold, and the first run had removed that. An interrupted repair's loss was exempt, so that the same command could finish it.

**Fix.** The exemption holds only if the catalog's last unfinished repair of the period had the same events with the same values. Any other file needs a column, or `--absent`, for every field that a repaired object uses.

**Cost.** So does the same file after a change of the schema's fields, or after another repair of the period was interrupted. A shard's ledger doesn't say whose repair was interrupted, so other entities of that shard need them too.

**Test.** `TestAnInterruptedRepairNeedsTheColumnsOfItsFirstRun` in `internal/tools/backfill`, which kills a repair at each of its commands.
