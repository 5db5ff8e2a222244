# An ordinary export is refused for its nulls and an unused column

State: fixed

Found by an independent tester.

**How it showed.** Some payments had no device, and all had a `currency` that the schema doesn't declare. The import was refused until `--nullable device_id`. So was a new stream, and an established one was flagged.

**Cause.** [Any undeclared value beside a needed null](a-rename-that-leaves-a-null-is-unnoticed.md) was taken for the field's possible new name, whatever the other rows showed.

**Fix.** A column that some row has beside the field, with another value, is no new name of it (`internal/ingest/companions.go`). [The decision](../ambiguous-records.md#a-null-beside-an-undeclared-value) says what that gives up.

**A default is no value.** A second independent tester added a column `total` with the default 0, and later moved the amounts there. The zeros beside the old amounts had made it a companion, so the later amounts were dropped with no refusal.
A 0 or a 1 beside a number now vouches only for further zeros and ones. Counting only 0 would have refused a file whose one fraud has no amount. Text and bools keep the plain rule, since their usual default is a null.

**Test.** `TestAColumnThatComesBesideAFieldIsNoNewNameOfIt` and `TestAColumnOfZerosAndOnesIsNoNewNameOfANumber` in `internal/ingest`, and `TestANullBesideAColumnThatHasComeWithTheFieldFlagsNothing` in `internal/tools/backfill`.

**Cost.** A column that only ever comes in the field's place still needs `--nullable` or `--ignore`. A consumer reads a batch with an ambiguous null twice. Neither that nor the comparison was timed.
