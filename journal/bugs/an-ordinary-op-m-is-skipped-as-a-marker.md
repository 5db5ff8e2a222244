# An ordinary event with `"op": "m"` is skipped as a marker, and answers are complete

State: fixed

Found by an independent tester.

**Steps.**

1. Start three nodes, with a counter by `card`, and a consumer with `--ignore op,source --dead-letter dead`.
2. Send three ordinary events of one card, with no `before` or `after`: one with `"op": "a"`, one with `"op": "m", "source": {"app": "web"}`, and one with `"op": "m", "source": null`.
3. Import a CSV file with the columns `op` and `source`, and the same `--ignore`. Its three rows of another card have `a,web`, then `m,web`, and then `m` with an empty `source`.

**Expected.** Each card counts 3, or the events are refused with a cure.

**Seen.** The stream's card counts 1 and the file's 2, both complete, in 2 of 2 runs. There is no dead letter. The import succeeds, with a note that it skipped one marker.
With `modify` in place of `m`, both count 3.

18b4357 counts all: 655f5c3 caused this, and the [fix of audit events](audit-events-are-taken-for-change-records.md) left it.

**Cause.** `envelope.isDebezium` (`internal/ingest/changes.go`) takes `m` beside a `source` that is an object, null or empty for a message in PostgreSQL's log, though the record has no `message` member.
`--ignore op` doesn't hide a known `op`, and a marker is no kind that `--changes` offers.

**Fix.** In an envelope, `m` is a marker only beside a `message` object, which Debezium always sends with it. A first try moved `m` out of the table of ops, and would have lost it for a record's header.

**Test.** Three cases of `TestAChangeRecordMeansTheSameInAFileAndAStream` failed before. **Cost.** None was measured.
