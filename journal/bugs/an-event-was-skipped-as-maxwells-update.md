# An ordinary event was skipped as Maxwell's update

State: fixed

**Found by** a review of the code, after [a debit had been skipped](a-debit-was-skipped-as-a-delete.md).

**How it showed.** An event with `database`, `table`, `type: "update"` and a `data` that the mapping reads was skipped, with no flag.

**Cause.** Those four common names were enough for Maxwell's envelope.

**Fix.** Maxwell also writes `xid` in each change and `old` in each update. Without either, an update or a delete stops the consumer, or refuses the file, until `--changes` says what counts. Nothing is skipped meanwhile.

**Cost.** A consumer without `--changes` stops at the first delete of a Maxwell whose `output_commit_info` is off. An event that has those names too is the same bytes as Maxwell's record, which is [a limit](../inherent-limits.md).

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream` in `internal/ingest`.
