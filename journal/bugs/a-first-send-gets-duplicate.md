# An event that was sent once gets `duplicate`

State: open

Found by an independent tester.

**How it shows.** A primary saved part of a batch, refused the rest, and died unheard, and the resend got `duplicate`. The Python and Java clients get it when their second try meets their first. The count is right.

**Cause.** `Server.admit` changes a filtered batch's bytes, by which `RecentBatches.Review` knows a resend. The thin clients take the first reply as it is.

**Lead for a fix,** untried. Know a resend by its salt. In the thin clients, hold a `duplicate` while an earlier try is unanswered.

**Test.** `TestKnownAResendOfABatchThatWasSavedInPartIsNoDuplicate` in `internal/transport`.
