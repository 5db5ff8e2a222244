# A snapshot's rows count if their mark is in a header

State: fixed

Found by an independent tester. It remains of [an earlier bug](a-snapshot-with-the-op-of-an-insert-counts.md).

**Steps.** Produce 51 unwrapped rows of one card with the header `__op` at `c`. The header `__source_snapshot` is `true` in 50 and `false` in the last, as with `ReadToInsertEvent` and `add.headers`. Consume them, and ask for the card's count.
Do the same with the headers `ce_iodebeziumop` and `ce_iodebeziumsnapshot`.

**Expected.** 1, since the consumer takes the operation from those headers, and a snapshot's rows are skipped.

**Seen,** in every run. 51, and complete. With `__source_snapshot` in the value it is 1. No real connector was run.

**Cause.** `Format.read` in `internal/tools/consume/format.go` read only the operation and the old key from the headers, and `isFromSnapshot` looked only at the value.

**Fix.** The consumer reads `__source_snapshot`, `__snapshot` and `ce_iodebeziumsnapshot` from the headers too. As in the value, the mark only turns an insert into a snapshot's row, so a record without an operation stays an event.

**Test.** `TestASnapshotsMarkInAHeaderIsRead` in `internal/proof/e2e`. Its first form failed with the fix too, since it sent its records through a function that drops headers.

An independent review checked that change. The records and the assertion are the same, and the test fails if the consumer doesn't read the header. It doesn't cover `__snapshot` or `ce_iodebeziumsnapshot`.
