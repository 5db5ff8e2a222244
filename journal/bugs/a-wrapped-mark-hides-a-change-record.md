# Changes count as events if their mark is wrapped, or is in a folder's name

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). If `--changes` leaves some kinds out, a known mark is a needed value. A stream's record without one flags the objects that take it.
A file is refused if such rows have a column that marked rows lack, as `__operation`. `--absent __op` allows ordinary events beside change records, which was the objection below. With no `--changes`,
nothing says that a topic has change records, and the manual tells users to give it. Tests: `TestAMarkOfAnUnknownNameIsNoticedBesideAKnownOne` and
`TestOnlyANewStreamIsRefusedIfChangesFindsNoChangeRecord`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. The records were model-written, and no real connector was run.

**How it showed.** Of 51 unwrapped Debezium records, one was an insert. With `"__op": {"string": "r"}`, as in Avro's JSON encoding, `import` and `consume` counted 51, complete, though they had `--changes insert`.
So did `import` with envelopes in the folders `op=r` and `op=c`.

**Cause.** An `__op` that couldn't be read meant an ordinary event. Folders gave only fields. Nothing noticed that `--changes` had recognised no record.

**Fix.** A union's branch gives the value of any mark, also of `__deleted`, of a snapshot and of a place in the log. Any other object in `__op` is rejected, and `--ignore __op` settles that.
A folder gives a mark to the records that lack it. Ordinary events may have a wrapped `op`, or lie in such a folder, so both are refused until `--changes` says what counts. A plain row in `op=u` has no envelope, and stays an ordinary event.
Files in which `--changes` finds no change record are refused, unless it lists every kind. That also covers marks under other names.
An `__op` whose value is none of Debezium's codes, as `UPDATE` or `1`, is rejected like an object there, also in a folder's name. A new stream is refused for a `--changes` without effect, as files are.

**What that fix left.** A mark under an unknown name, as `__operation`, is the same bytes as an ordinary column. `--changes` notices it only if no record has a known mark, and a stream that has
taken events then gets only a warning. Such an update counts as an event, and answers are complete.

**What ended it.** Under `--changes`, one record without a known mark now flags a stream's objects. Without that flag, such an update still looks like an ordinary event, which is [a limit](../inherent-limits.md).

**Considered, and not built.** Refusing each unmarked record under `--changes` would refuse a repair whose files have both change records and ordinary events, and a topic that has both. One command has one mapping, so
no flag would cure that. Stopping a running stream would stop those that release 18b4357 reads correctly, such as unwrapped inserts with `--changes insert`.

**Cost.** To import a table's rows with a consumer's mapping, leave `--changes` out. No release had the flag for files. Ordinary events with their own `__op`, which release 18b4357 took, need `--ignore __op`:
without it they are dead letters, and their period is incomplete. A new stream whose first records are all ordinary events can't be started with a `--changes` that leaves kinds out.

**Tests.** `TestAWrappedMarkHidesNoChangeRecord`, `TestAFolderMayGiveTheKindOfAChange`, `TestFilesWithoutAChangeRecordAreRefusedWithChanges`, `TestAnUnknownMarkIsRefusedUntilItIsIgnored`,
`TestAStreamWithChangesCountsNoUpdateWhoseMarkIsUnknown` and `TestAFileWithChangesCountsNoUpdateWhoseMarkIsUnknown` in `internal/ingest`; `TestOnlyANewStreamIsRefusedIfChangesFindsNoChangeRecord` in `internal/proof/e2e`.
