# `exclude_event` counts the first try that a dead primary has saved

State: [a choice](../inherent-limits.md#choices)

Found by a review of the manual. It is what remains of [an earlier bug](exclude-event-counts-its-own-first-try.md).

**How it shows.** A primary replicates a check's event, and dies before its reply arrives. The copy that answers in its place has applied the event, so the value counts it. The answer is incomplete, and says why.

**Cause.** Only the primary [keeps the answer](../kept-answers.md) from before the event, and a shard can't take an event back.

**Why it stays.** The answer is flagged, as promised, and the manual describes the case under its reason. To give no value was considered, but a count that is at most one too high still serves a caller that knows the reason.
Sending the event only after the answer was built, and withdrawn: it costs each such check a second round trip, and gives answers from two moments.
Subtracting the event would be exact for counts and sums, but a last sighting, a maximum and a set have overwritten what came before.
A secondary could answer every such check as it applies the event, if the log carried the questions. That has not been tried.

**Test.** `TestAStandInSaysThatItCannotLeaveOutASavedEvent` in `internal/proof/sim` demands both the flag and that value.
