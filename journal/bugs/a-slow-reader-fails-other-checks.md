# A slow reader makes other clients' checks fail

State: open

Found by an independent tester.

**How it shows.** One client asked for large answers and didn't read them. Another client's large answers were then refused, and it began to fail its own small counts.

**Cause.** A node builds no large answer while 16 MiB are unsent to anyone (`internal/node/largeread.go`). `Check.answered` takes that refusal for overload, and lowers its limit for the whole node.

**Lead for a fix,** untried. Lower the limit only for lateness, and close a connection that holds an answer for long.

**Test.** `TestKnownRefusalsOfLargeAnswersFailNoSmallCheck` in `internal/client`.
