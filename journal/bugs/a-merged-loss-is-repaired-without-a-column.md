# The repair of a merged loss takes a file that lacks a column

State: fixed

Found by a code review, and reproduced on real processes. [The fix for a gap's repair](a-gaps-repair-takes-a-file-without-a-column.md) didn't reach it.

**Steps.** Start three nodes. `card` has a count and a sum of `refund`, by the second.

1. Take a backup, save a refund of 700, restore the backup into new nodes, and vouch.
2. Repair 66 short periods of the gap that are apart and later than the refund. A shard lists 64 losses at most, so it merges the oldest pieces into one of the kind `GapInexact`.
3. Repair the refund's second from a file that has the event, and no column `refund`.

**Expected.** A refusal. **Seen,** in 1 of 1 runs: it exits with 0, and that second's refunds are 0, complete.

**Cause.** `internal/tools/backfill/columns.go` listed the kinds of loss that need every column. The list lacked merged losses, and those of first sightings, whose repair has the same fault.

**Fix.** `endsBlindly` lists the exceptions instead: a loss that no repair ends, and [those of the run that is being finished](an-interrupted-repair-ends-without-a-column.md).

**Cost.** More repairs need `--absent` for a field that their files rightly lack, as the manual says.

**Tests.** `TestTheRepairOfAMergedLossNeedsEachColumn` and `TestTheRepairOfFirstSightingsNeedsEachColumn` in `internal/tools/backfill`.
