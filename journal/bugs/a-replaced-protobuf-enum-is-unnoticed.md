# A replaced Protobuf enum, or a field that the schema lacks, goes unnoticed

State: fixed

Found by an independent tester.

**How it showed.** A producer deprecated an enum or a bool, left it unset, and added another field. 50 declines counted as none, complete. So did an amount that moved to a field which the record's registered schema didn't have yet.

**Cause.** [The rule for nulls](a-rename-that-leaves-a-null-is-unnoticed.md) took only unset numbers for nulls. And the bytes of unknown fields were dropped before that rule looked for an undeclared value.

**Fix.** An unset bool or enum counts as a null if it is deprecated, or if the enum's first value ends in `UNSPECIFIED` or `UNKNOWN`. Unknown fields appear as the undeclared column `unknown-fields`.

**Not built.** Doubting every unset bool or enum would flag most healthy streams, since false is their commonest value. A producer that abandons one without deprecating it writes the same bytes as one that means false.

**Test.** `TestAProtobufValueThatMayHaveMovedIsAmbiguous` in `internal/ingest`.

**Cost.** A stream whose needed enum is rightly unspecified, beside undeclared columns, needs `--nullable` once.
