# A rename is unnoticed if the old column stays as a null

State: open

Found by a review of the code.

**How it shows.** A producer moves `amount` to `total`, and goes on sending `"amount": null`. Or a CSV export that spans the rename has both columns, with one cell empty in each row. Payments of 5 and 7 then sum to 5, complete.

**Cause.** `internal/ingest/lacks.go` takes a null or an empty cell as the producer's word that there is no value. Such a record looks like one that rightly has none, beside a harmless new column.

**Fix.** None was tried yet. A needed null beside an undeclared column that has a value could count as [a lack](../needed-values.md), until `--absent` explains it. Many true streams and exports would then need that flag once. Naming the field in `require` rejects such records today.

**Test.** `TestKnownAStreamMissesARenameWhoseOldColumnStaysNull` and `TestKnownAnImportMissesARenameWhoseOldColumnStaysEmpty` in `internal/tools/backfill`.
