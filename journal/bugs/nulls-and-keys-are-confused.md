# Nulls become keys, and `NA` becomes a null

State: fixed

Found by an independent tester.

**How it shows.** A quoted `"NULL"` in a CSV became one device for all rows. An unquoted `NA` was dropped, also with `--verbatim`. Following a refusal's advice turned DynamoDB's nulls into the key `true`.

**Cause.** `marksMissing` (`internal/ingest/values.go`) lacks those spellings, `table.read` guesses from the quotes that R wrote the file, and `survey.checkIgnored` offers a bool for a string.

**Fix.** The guess that R wrote the file is deleted. `NA`, and `NULL` in quotes, make a row bad until `--null-values` or `--verbatim` settles them. A bare `NULL` in a verbatim field has two readings, and is bad too. DynamoDB's `{"NULL": true}` is read as a null, so the advice is never given, and is harmless if it is followed.

**Test.** `TestQuotesDoNotSayWhetherNAIsMissing` and `TestDynamoDBsNullIsNoValue` in `internal/ingest`.

**Cost.** R's files need `--null-values NA`, or `na = ""` if a column has Namibia too.
