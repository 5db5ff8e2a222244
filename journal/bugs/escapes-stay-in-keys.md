# Escapes stay in keys

State: open

Found by an independent tester.

**How it shows.** A spreadsheet's guard in `'-Nq3kZ_a`, and the doubled backslashes of PostgreSQL, MySQL and Spark, stayed in keys with no note.

**Cause.** `unguard` (`internal/ingest/values.go`) takes the apostrophe off only before digits, and `internal/ingest/csv.go` chooses the escapes row by row.

**Lead for a fix,** untried. Call such a cell a bad row, unless a flag says how to read it.

**Test.** `TestKnownASpreadsheetsGuardIsNoPartOfAKey` in `internal/ingest`.
