# Nulls become keys, and `NA` becomes a null

State: open

Found by an independent tester.

**How it shows.** A quoted `"NULL"` in a CSV became one device for all rows. An unquoted `NA` was dropped, also with `--verbatim`. Following a refusal's advice turned DynamoDB's nulls into the key `true`.

**Cause.** `marksMissing` (`internal/ingest/values.go`) lacks those spellings, `table.read` guesses from the quotes that R wrote the file, and `survey.checkIgnored` offers a bool for a string.

**Lead for a fix,** untried. Delete the guess, and call an ambiguous cell a bad row.

**Test.** `TestKnownAQuotedNullIsNoKey`, `TestKnownAVerbatimNAIsKept` in `internal/ingest`.
