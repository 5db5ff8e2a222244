# A replaced Protobuf enum, or a field that the schema lacks, goes unnoticed

State: fixed

Found by an independent tester.

**How it showed.** A producer deprecated an enum or a bool, left it unset, and added another field. 50 declines counted as none, complete. So did an amount that moved to a field which the record's registered schema didn't have yet.

**Cause.** [The rule for nulls](a-rename-that-leaves-a-null-is-unnoticed.md) took only unset numbers for nulls. And the bytes of unknown fields were dropped before that rule looked for an undeclared value.

**Fix.** Every unset bool or enum, and a declared default of proto2, counts as a null. Unknown fields appear as the undeclared column `unknown-fields`.

The first fix doubted only deprecated fields, and enums whose first value ends in `UNSPECIFIED` or `UNKNOWN`, since false is the commonest value of healthy streams. So an abandoned plain bool still read as false.
Doubting all became bearable once [a column that has come beside the field](../ambiguous-records.md#a-null-beside-an-undeclared-value) made no null ambiguous.

**Test.** `TestAProtobufValueThatMayHaveMovedIsAmbiguous` and `TestAnUnsetProtobufBoolIsAmbiguousOnlyBesideWhatMayHaveReplacedIt` in `internal/ingest`.

**Cost.** A stream whose needed bool is almost never true, beside undeclared columns, needs `--nullable` once. So does one with an undeclared bool, since two bools that are set always look like copies.
