# The repair of a displaced member takes a file that lacks its column

State: fixed

Found by a fixer, as a sibling of [a merged loss's repair](a-merged-loss-is-repaired-without-a-column.md), and reproduced on real processes.

**Steps.** `card` has a count and a set of shops.

1. Import a payment of c1 at shop A, and a test event at A two days later.
2. Remove the test event by a repair of its day. The set is now empty and incomplete, and the command says that a true event was displaced.
3. Repair c1 from a file that has the payment, and no column `shop`.

**Expected.** A refusal. **Seen,** in 1 of 1 runs: it exits with 0, and c1 has 0 shops, complete.

**Cause.** `checkColumns` in `internal/tools/history/columns.go` goes by what the shards hold and by their losses. An entity's doubt is neither, and the repair ends it.

**Fix.** While the catalog's notes show displaced events that a repair may bring back, it needs a column, or `--absent`, for every field that its sets and sequences use.

**Not covered, by the code, and not run.** Doubts that no note records: those left by an entity's repair, by an erasure, or by a given-up event that has expired. The file must lack the column, and no repaired entity may hold that object in the period.

**Test.** `TestTheRepairOfADisplacedMemberNeedsItsColumn` in `internal/tools/history`.
