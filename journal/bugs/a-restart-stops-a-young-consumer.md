# A restart or a schema change stops a young consumer whose `--rename` is right

State: open

**Found by** an independent tester of [the fix that checks a rename](consume-accepts-a-rename-that-finds-nothing.md), which causes it.

**How it shows.** A consumer with `--rename amt=amount` has read 500 records that have `amt`. After a restart or a schema change, the next record lacks it. The consumer exits with "no record
so far has the column", and does so at each start. `--absent amount` lets it go on.

**Cause.** `Sample.checkRenamed` judges each session's first fetch, which on a live topic is one record, and `refuseIfNew` refuses until the stream has 10,000 events.

**Lead for a fix,** untried. Refuse for this cause only while the stream has taken no event.

It has no test yet.
