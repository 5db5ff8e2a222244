# Beside a null parent, a column that moves to a shallower place is not noticed

State: fixed

Found by an independent tester.

**How it showed.** A stream has `--rename payment.amount=amount,topup.amount=amount`. Its producer moves `payment.amount` to `amt`, at the top of the record, and still sends `"topup": null`. Each payment is saved without its amount, so sums are short and unflagged.

**Cause.** [One null parent makes the field null](a-null-parent-after-a-rename-flags-all-entities.md), unless an undeclared value lies where another of its columns could have moved. Only a value in place of that column's parent counted, or one at least as deep as the column.

**Fix.** [Any needed null beside an undeclared value](a-rename-that-leaves-a-null-is-unnoticed.md) is ambiguous, wherever that value lies. That left the bug under `--nullable amount`, which took the null parent for the field's own null.
`--nullable` now excuses a parent's null only if all the field's columns have one. The rule about where a column could have moved is deleted.

**Test.** `TestANeededNullBesideAnUndeclaredValueIsAmbiguous` in `internal/ingest`, and `TestAColumnThatMovesBesideANullParentIsFlaggedThoughTheFieldIsNullable` in `internal/tools/backfill`.
