# A counter's groups escaped the guards on spellings

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** An import had `2027-01-05`, and an Avro stream `2027-01-05T00:00:00Z`. A counter `by` that field had two groups for one day, and the day's count was 1 for 20, trusted. With a set of the field, the consumer stopped.

**Cause.** The guards knew keys, members and IDs. Groups came later, as did checks that take a key or a member from another field.

**Fix.** Those fields are compared too. A load judges its table's fields by the whole schema, since a hop may take a key from a row.

**Test.** `TestAKeyWithZeroDecimalsHasOneReadingInEveryFormat` and `TestATablesFieldIsAKeyIfAnotherEntityHasItAsOne` in `internal/ingest`.
