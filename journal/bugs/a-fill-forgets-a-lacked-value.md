# A fill forgets that a stream lacked a value

State: fixed

Found by an independent tester.

**How it showed.** A producer renamed `amount`, so three payments of 900 were saved without it, and `spend` was flagged. A new maximum was filled from a sink with fixed columns, which had nulls there. It was 1, complete.

**Cause.** A filled object inherited only ambiguous lacks, since its files are judged for their own. But a null in a file is no lack, and it agrees with the ledger.

**Fix.** A filled object inherits the lack of any field that it needs, from any entity type, and of any part of the ID (`internal/engine/fillmarks.go`). The same `--absent` or repair ends both.
A lack that lists another type's entities is on their shards only. So the fill gives every shard a span for its period, which only a repair ends.

**Test.** `TestAFillIsFlaggedForAValueThatAStreamHasLacked` and `TestExplainingALackedKeyEndsAFilledObjectsFlag` in `internal/tools/backfill`.

**Cost.** The object is flagged even if its own conditions rule those records out.
