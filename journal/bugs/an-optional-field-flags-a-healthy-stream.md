# A run of events without an optional field flags a healthy stream for its whole past

State: open

Found by an independent tester. Release 18b4357 passes, and so does 079a61c: the fix for a rename that begins with both names (9ee6035) caused it.

**Steps.** Give `card` a counter and a distinct set of `merchant`. Every record has the undeclared member `merchant_category`, and all but cash withdrawals have `merchant`.
Produce 2,000 events over the last 20 hours, each fiftieth a withdrawal, and let `lately consume` read them. Then produce 40 withdrawals in a row.

**Expected.** Complete answers: nothing was renamed, and every count is right.

**Seen,** in 3 of 3 runs. The consumer logs "a field seems to have been renamed", from 20 hours ago to now, and every card, even one with no events, is incomplete until a repair of all that time.
With the 40 spread among payments, nothing is flagged.

**Cause.** `WatchForRenames` in `internal/ingest/renames.go`. An event with both names no longer clears the member, so about 32 events in a row convince it, however long both have come together.
That cost is noted in [the rename's file](a-producer-renames-a-field.md). Its reach is not: an event with both resets `count` but not `since`, so the mark goes back to the first event without the field
that this decoder ever read, which can be weeks. `--ignore` prevents the next mark, and doesn't end this one.
