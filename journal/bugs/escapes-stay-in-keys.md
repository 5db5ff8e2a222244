# Escapes stay in keys

State: fixed

Found by an independent tester.

**How it shows.** A spreadsheet's guard in `'-Nq3kZ_a`, and the doubled backslashes of PostgreSQL, MySQL and Spark, stayed in keys with no note.

**Cause.** `unguard` (`internal/ingest/values.go`) takes the apostrophe off only before digits, and `internal/ingest/csv.go` chooses the escapes row by row.

**Fix.** The choice of escapes row by row is deleted. Two backslashes in a string make a row bad until `--backslash-escapes` or `--verbatim` settles them, and the first flag also covers the unquoted cells of tab-separated files. An apostrophe before a formula's first character makes a row bad.

**Siblings.** A list of keys to erase refuses both forms too.

**Test.** `TestAnEscapeIsUndoneOrRefused` in `internal/ingest`.

**Cost.** Spark's files need the flag if any cell has a quote. A guarded export must be made again without its guards.
