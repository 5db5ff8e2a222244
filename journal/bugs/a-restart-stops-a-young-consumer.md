# A restart or a schema change stops a young consumer whose `--rename` is right

State: fixed

**Found by** an independent tester of [the fix that checks a rename](consume-accepts-a-rename-that-finds-nothing.md), which causes it.

**How it shows.** A consumer with `--rename amt=amount` has read 500 records that have `amt`. After a restart or a schema change, the next record lacks it. The consumer exits with "no record
so far has the column", and does so at each start. `--absent amount` lets it go on.

**Cause.** `Sample.checkRenamed` judges each session's first fetch, which on a live topic is one record, and `refuseIfNew` refuses until the stream has 10,000 events.

**Fix.** A check that fails is repeated with the records that the stream has taken, which the consumer reads again. A flag that has had no effect refuses only a stream that has taken no event, since the
brokers may have deleted the record that proved it.

**Siblings.** `--flatten` and `--time-zone` were judged in the same way. So was a first record that lacked a field and had some other number.

**Test.** `TestAYoungStreamIsNotJudgedByTheFirstRecordAfterARestart` in `internal/proof/e2e`.

**Cost.** A wrong flag that is added to a running stream gets a warning, however young the stream is.
