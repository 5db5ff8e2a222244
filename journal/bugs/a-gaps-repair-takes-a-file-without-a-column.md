# The repair of a restore's gap takes a file that lacks a column

State: fixed

Found by an independent tester. Release 18b4357 has it too: [the earlier fix](a-repair-takes-a-file-without-a-column.md) is incomplete.

**Steps.** Start three nodes. `card` has a count, a sum of `amount` and a sum of `refund`, all by the minute.

1. Import a refund of 50 for card c1, an hour old. Save a payment, and take a backup.
2. Save a payment and a refund of 700 for c1.
3. Restore the backup into new nodes, vouch, wait, and run the printed repair of the gap. Give it a CSV file with all three live events, and only the columns `id,time,card,amount`.

**Expected.** `docs/repair.md` says that each file needs a column for every field that an object uses, or `--absent`. So the repair is refused.

**Seen,** in 2 of 2 runs. It prints a note about the column, exits with 0 and closes the gap. The card's refunds are 50 of 750, complete.
The same file is refused if any card had a refund in the minutes before the backup. So it takes an object with rare events, such as refunds or disputes, however long the gap is.

**Cause.** `checkColumns` in `internal/tools/backfill/columns.go` refuses only for an object that holds something of the period, or that is new. In a gap the cluster holds nothing, and the repair's end then calls the object complete.
It should also refuse when the period overlaps a loss of a restore or a recovery.

**Fix.** The repair of a period that overlaps a loss of events on any shard needs a column, or `--absent`, for every field that an object uses. That covers a recovery, a stream's loss, a rewound clock and given-up events too:
in each, what the shard holds doesn't show which objects had events. A repair of entities was left out, which was [another bug](an-entitys-repair-takes-a-file-without-a-column.md).

**Failed try.** Refusing for every kind of loss kept the same command from finishing an interrupted repair, which `TestRepairThroughAKillAndAFailover` showed. So that loss is left out.
That left [another bug](an-interrupted-repair-ends-without-a-column.md).

**Cost.** Such a repair needs `--absent` for a field that its file rightly lacks, as the manual says. The example in `docs/kafka.md` lacked one.

**Test.** `TestAGapsRepairNeedsEachColumn` in `internal/tools/backfill`.
