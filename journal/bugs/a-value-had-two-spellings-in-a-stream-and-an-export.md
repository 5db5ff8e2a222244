# A value had two spellings, in Debezium's stream and in an export

State: fixed

**Found by** an independent tester in release 1bcdac62, beside PostgreSQL and Debezium.

**How it showed.** A card in a `char(15)` stayed blocked after its delete, and one in a `numeric` had 1 attempt for 6. A `bytea` or a `date` was two members of a set. The amount -3036.89, whose base64 is `+123`, was read as 123.
Payments without a device shared the UUID of zeros, and an update lost a large geometry. All were trusted.

**Cause.** The JSON was taken as it stood, though the schema beside it names each type. The reader of CSV trims padding, and that of JSON didn't. Connect writes a column's default for a null.

**Fix.** `connectjson.go` reads the schema, once for each distinct text, and decodes numbers. A string that `\copy` spells otherwise is ambiguous, until `--as-exported` gives it that spelling or `--verbatim` keeps its own. A default that stands for a function is a null. Any other default is ambiguous if the converter replaces nulls, which
the record shows: Debezium leaves `source.snapshot` null, and such a converter writes `"false"`. Without a schema a short key that ends in `=` is ambiguous, and so is Debezium's date in Avro.

**A wrong guess.** The geometry was expected to have a placeholder of a fixed form. With PostGIS 3.3 and Debezium 3.7 it is a plain null, even in a `NOT NULL` column. So that null is unknown in an update without the row before.

**Cost.** A stream with such a column needs one of those two flags. [An earlier version](../following-a-database.md#spellings) did without, and split the keys of running streams. The old keys stay as they are, and can be asked for and erased.

**Tests.** `TestAValueIsTheSameInARecordAndInAnExport`, `TestADefaultIsAmbiguousIfTheConverterWritesItForANull`, `TestAKeyInBase64IsAmbiguousWithoutASchema`, `TestDebeziumsDateInAvroIsNoKeyUntilConfirmed` and `TestAnUpdatesNullGeometryIsUnknownWithoutTheRowBefore`.

**What remains.** Without a schema, or once unwrapped, nothing shows a default for a null, nor a date's type. Avro's bytes lack the `\x` of an export.
