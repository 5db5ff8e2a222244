# A changed primary key counts twice in a file, with transaction metadata or a `source` that is text

State: fixed

Found by an independent tester. The records were model-written, and no real connector was run.

**How it showed.** A file had an insert, and then a delete and an insert at one place in the log. `import --changes insert` counted 2, complete, where it should have refused the file.
The records were CloudEvents with `iodebeziumtxtotalorder` and `iodebeziumtxdatacollectionorder`, or envelopes whose `source` was JSON text.

**Cause.** Those two numbers were hashed as a part of the place, and differ within the pair. Text in `source` was read only if the mapping named something inside it.

**Fix.** The numbers are no part of the place, and SQL Server's serial number is left out in any spelling. The members of a `source` that is JSON text are read in every format, which also finds a snapshot's mark there.

A `source` that was a Parquet map, a list or other text still hid a snapshot's mark, and all but text in braces hid the place too. Those forms are not parsed. An insert or a delete in an envelope with such a `source`
refuses the file, or stops the consumer, unless inserts, updates and snapshots all count alike. That needs `op`, and a mapping that reads inside `before` or `after`, so an ordinary event's `source` may have any form.
Text without `{`, `[` or `=`, such as `web`, is taken for a plain value.

**Cost.** Such records need `--ignore source`, which states that every `c` is a new row, or another export. That includes a stream which release 18b4357 read, and an envelope whose `source` is a URL with a query.
With the flag, text in braces is still compared whole as the place.

**Tests.** `TestAChangedKeyIsRefusedHoweverItsPlaceIsWritten`, `TestASourceThatCannotBeReadIsRefusedUntilItIsIgnored` and `TestAnOrdinarySourceMayHaveAnyForm` in `internal/ingest`.
