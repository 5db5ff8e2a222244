# A run of events without an optional field flags a healthy stream for its whole past

State: partly fixed

Found by an independent tester. Release 18b4357 passes, and so does 079a61c: the fix for a rename that begins with both names (9ee6035) caused it.

**Steps.** Give `card` a counter and a distinct set of `merchant`. Every record has the undeclared member `merchant_category`, and all but cash withdrawals have `merchant`.
Produce 2,000 events over the last 20 hours, each fiftieth a withdrawal, and let `lately consume` read them. Then produce 40 withdrawals in a row.

**Expected.** Complete answers: nothing was renamed, and every count is right.

**Seen,** in 3 of 3 runs. The consumer logs "a field seems to have been renamed", from 20 hours ago to now, and every card, even one with no events, is incomplete until a repair of all that time.
With the 40 spread among payments, nothing is flagged.

**Cause.** `WatchForRenames` in `internal/ingest/renames.go`. An event with both names no longer clears the member, so about 32 events in a row convince it, however long both have come together.
That cost is noted in [the rename's file](a-producer-renames-a-field.md). Its reach is not: an event with both resets `count` but not `since`, so the mark goes back to the first event without the field
that this decoder ever read, which can be weeks. `--ignore` prevents the next mark, and doesn't end this one.

**Fix.** An event with both names resets `since` too, so the mark covers only the run that convinced the decoder. The log also names the time of the first event that ever had only the other name,
and says to repair from there if the field was renamed.

**Still open.** The run itself flags the stream. Its records are the same as those of a rename that wrote both names first, and whose producers then changed over one by one. Two ways out were weighed and not built.
Clearing a member once it has come beside the field is what left such a rename short and complete. Comparing the two values fails for `amount_cents`, or for a name that becomes an ID.
`--ignore` prevents the flag, and a repair of the run ends it.

**Cost.** If producers do change over one by one, the events that lacked the field before the last one with both names are not marked. A window that ends now and reaches them also reaches the run, and is incomplete.
One that `ago` ends before the run is short and complete, and so is any window after a repair of the run alone, against the log's advice.

**Test.** `TestARenameIsMarkedFromItsRunAndNamesEarlierEvents`, and for the rest `TestKnownARunWithoutAnOptionalFieldIsNoRename`, in `internal/ingest`.
