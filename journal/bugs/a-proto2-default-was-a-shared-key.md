# A proto2 default was a key that all guests shared

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With `optional int64 account_id = 4 [default = 0]` unset in 20 records, the account 0 had 20 attempts, complete. proto3's plain field, with the same bytes, was flagged.

**Cause.** A declared default was marked as a bool or an enum is, and only an unset number raised the ambiguity of a key.

**Fix.** Any other declared default is marked as an unset number. `--zero-is-null`, which the message advises, also takes it for a null if it is -1 or text.

**Test.** `TestADeclaredDefaultIsAnAmbiguousKey` in `internal/ingest`.
