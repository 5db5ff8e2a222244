# Beside a null parent, a column that moves to a shallower place is not noticed

State: open

Found by an independent tester.

**How it shows.** A stream has `--rename payment.amount=amount,topup.amount=amount`. Its producer moves `payment.amount` to `amt`, at the top of the record, and still sends `"topup": null`. Each payment is saved without its amount, so sums are short and unflagged.

**Cause.** [One null parent makes the field null](a-null-parent-after-a-rename-flags-all-entities.md), unless an undeclared value lies where another of its columns could have moved. `mayBeRenamed` in `internal/ingest/nullparents.go` counts only a value in place of that column's parent, or one at least as deep as the column.

**Fix.** None was tried yet. Count every undeclared value that `--ignore` doesn't name. That alone would flag a healthy record with a null parent and, say, a trace ID, so a stream's trial should first ask for such columns to be ignored.

**Workaround.** Add the column's new place to `--rename` before the producer moves it. If it has moved already, also repair the period since then.

**Test.** `TestKnownAColumnMovesUpUnnoticedBesideANullParent` in `internal/ingest`.
