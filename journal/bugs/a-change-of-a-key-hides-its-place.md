# A changed primary key counts twice in a file, with transaction metadata or a `source` that is text

State: partly fixed

Found by an independent tester. The records were model-written, and no real connector was run.

**How it showed.** A file had an insert, and then a delete and an insert at one place in the log. `import --changes insert` counted 2, complete, where it should have refused the file.
The records were CloudEvents with `iodebeziumtxtotalorder` and `iodebeziumtxdatacollectionorder`, or envelopes whose `source` was JSON text.

**Cause.** Those two numbers were hashed as a part of the place, and differ within the pair. Text in `source` was read only if the mapping named something inside it.

**Fix.** The numbers are no part of the place, and SQL Server's serial number is left out in any spelling. The members of a `source` that is JSON text are read in every format, which also finds a snapshot's mark there.
Text that begins with a brace and isn't JSON is taken whole as the place.

**Still open.** A snapshot's mark is missed in such text. A `source` that is a Parquet map isn't read, so both a snapshot's row with the `op` `c` and a changed key count as inserts. No fix was tried.

**Test.** `TestAChangedKeyIsRefusedHoweverItsPlaceIsWritten`, and for the rest `TestKnownASourceIsReadInAnyForm`, in `internal/ingest`.
