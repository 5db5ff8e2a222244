# Changes count as events if their mark is wrapped, or is in a folder's name

State: partly fixed

Found by an independent tester. The records were model-written, and no real connector was run.

**How it showed.** Of 51 unwrapped Debezium records, one was an insert. With `"__op": {"string": "r"}`, as in Avro's JSON encoding, `import` and `consume` counted 51, complete, though they had `--changes insert`.
So did `import` with envelopes in the folders `op=r` and `op=c`.

**Cause.** An `__op` that couldn't be read meant an ordinary event. Folders gave only fields. Nothing noticed that `--changes` had recognised no record.

**Fix.** A union's branch gives the value of any mark, also of `__deleted`, of a snapshot and of a place in the log. Any other object in `__op` is rejected, and `--ignore __op` settles that.
A folder gives a mark to the records that lack it. Ordinary events may have a wrapped `op`, or lie in such a folder, so both are refused until `--changes` says what counts. A plain row in `op=u` has no envelope, and stays an ordinary event.
Files in which `--changes` finds no change record are refused, unless it lists every kind. That also covers marks under other names.

**Still open.** A stream gets only a note for such a `--changes`, since release 18b4357 took the flag for unwrapped records without a mark. An `__op` with unknown text still means an ordinary event, as in that release.
One recognised record in a command's files is enough for the flag to have had an effect. In each case an update counts as an event,
and answers are complete. No fix was tried.

**Cost.** To import a table's rows with a consumer's mapping, leave `--changes` out. No release had the flag for files.

**Tests.** `TestAWrappedMarkHidesNoChangeRecord`, `TestAFolderMayGiveTheKindOfAChange` and `TestFilesWithoutAChangeRecordAreRefusedWithChanges` in `internal/ingest`.
For the rest, `TestKnownAStreamWithChangesCountsNoUpdateWhoseMarkIsUnknown` and `TestKnownAFileWithChangesCountsNoUpdateWhoseMarkIsUnknown`.
