# An ordinary debit was skipped as Debezium's delete

State: fixed

**Found by** an independent tester in release 1bcdac62.

**How it showed.** A ledger's events had `op: "d"` and the balances `before` and `after`. Those with a null balance were skipped, so debits of 200 gave 100, trusted.

**Cause.** One null row was enough for an envelope, even beside a plain number. And the first envelope in a record decided, which may be a row's own columns.

**Fix.** A plain value in either member rules the envelope out, and two nulls need a `source` or a mapping that reads them. The outer envelope decides. If the mapping reads nothing of the row,
a record that would be skipped stops the consumer until `--changes` says what counts.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream`.

**Sibling.** [An ordinary event in Maxwell's form](an-event-was-skipped-as-maxwells-update.md).
