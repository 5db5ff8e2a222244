# The repair of a displaced member takes a file that lacks its column

State: fixed

Found by a fixer, as a sibling of [a merged loss's repair](a-merged-loss-is-repaired-without-a-column.md), and reproduced on real processes.

**Steps.** `card` has a count and a set of shops.

1. Import a payment of c1 at shop A, and a test event at A two days later.
2. Remove the test event by a repair of its day. The set is now empty and incomplete, and the command says that a true event was displaced.
3. Repair c1 from a file that has the payment, and no column `shop`.

**Expected.** A refusal. **Seen,** in 1 of 1 runs: it exits with 0, and c1 has 0 shops, complete.

**Cause.** `checkColumns` in `internal/tools/backfill/columns.go` goes by what the shards hold and by their losses. An entity's doubt is neither, and the repair ends it.

**Fix.** Under rules 4 the repair asks each shard which objects are in doubt for its period (`internal/engine/listdoubts.go`), and needs a column, or `--absent`, for every field that those use.
That also covers the doubts that an erasure leaves, and those of a given-up event that has expired, which had the same fault.

**First try.** Going by the catalog's notes of displaced events fixed only this case.

**Cost.** A few bytes in each doubt. A repair whose files lack a column lists the shards that have had doubts a second time. Before an upgrade's switch, doubts are not checked.

**Tests.** `TestTheRepairOfADisplacedMemberNeedsItsColumn` and `TestTheRepairOfAnExpiredGivenUpEventNeedsItsSetsColumn` in `internal/tools/backfill`. No test has an erasure's doubt.
