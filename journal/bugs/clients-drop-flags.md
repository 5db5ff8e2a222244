# Clients and the status page drop flags

State: open

Found by an independent tester.

**How it shows.** Python and Java lack `too_long` and `not_saved_for`. The tables of `lately ask` and `lately check`, and the status page, don't show `refusing_writes`, `may_miss_concurrent` or a stream's lag.

**Cause.** Each has its own list of a reply's members.

**Lead for a fix,** untried. Add them, and test each client with a reply that has every member.

**Test.** `TestKnownTheCommandLineSaysWhereAnEventWasNotSaved` in `internal/proof/e2e`.
