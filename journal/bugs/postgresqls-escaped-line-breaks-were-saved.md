# PostgreSQL's escaped line breaks were saved as two characters

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** `\copy` writes an address of two lines as `1 Main St\nApt 2`. Without `--backslash-escapes` it was saved so, and a known address was new, complete.

**Cause.** Without that flag the reader doubted only two backslashes.

**Fix.** Such an escape outside quotes makes the row bad: between tabs in any string or list, and between other separators in a compared one. A list of keys to erase refuses it too. The flag doesn't decode it, as was first planned. Spark's files need the same flag, and there `CORP\nancy` is text, so decoding would have turned a refusal into a wrong key. The message names `FORMAT csv`.

**Cost.** A CSV file with keys such as `CORP\nancy` needs `--verbatim`.

**Test.** `TestADatabasesEscapedLineBreakIsBad` and `TestAListOfKeysRefusesTheSameTraces` in `internal/ingest`.
