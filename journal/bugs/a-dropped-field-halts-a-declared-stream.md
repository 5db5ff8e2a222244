# A dropped field halts a declared stream

State: fixed

Found by an independent tester, before a release had it.

**How it showed.** A stream had `--carries device_id=`, as its dry run proposed. The schema dropped that field, which no record had, and the consumer could no longer read.

**Cause.** Each new schema was checked against the declaration, though the shards already ignored a setting without a field.

**Fix.** Only a new declaration is checked, so a typing error is still refused. The consumer ignores such a setting as the shards do.

**Test.** `TestADeclaredStreamGoesOnWhenTheSchemaDropsOneOfItsFields` in `internal/tools/backfill`.
