# `--backslash-escapes` left both backslashes in an unquoted cell, unless tabs separated it

State: fixed

Found by an independent tester.

**How it showed.** A comma-separated export from MySQL with the key `CORP\\bob` was refused, with the advice to give the flag. With it the import succeeded, and `CORP\bob` answered 0, complete.

**Cause.** `table.read` (`internal/ingest/table.go`) undid the escapes of an unquoted cell only between tabs, but the flag turned the refusal off for every separator.

**Fix.** Such a row is bad with or without the flag. The message names the cures: an export as JSON or with tabs, or `--verbatim`.

**Not done.** Undoing the escapes would be a guess. The flag also declares Spark's CSV, which escapes only inside quotes, so that its unquoted `\\` is two backslashes.

**Siblings.** A list of keys to erase already refuses two backslashes. A lone backslash outside quotes stays as it is between commas, as it does without the flag.

**Test.** `TestAnEscapeIsUndoneOrRefused` in `internal/ingest`.

**Cost.** Spark's files need `--verbatim FIELD` if an unquoted value has two backslashes in a row.
