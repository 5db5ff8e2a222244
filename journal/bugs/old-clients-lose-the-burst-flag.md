# Clients of 063c2de get a burst's answers with no flag

State: open

Found by a code review.

**How it shows.** A new primary or a stand-in answers a burst. A client of protocol version 2 gets a count that may be short, and it is complete.

**Cause.** `outbox.append` (`internal/serve/outbox.go`) clears `MayMissConcurrent`, which that version doesn't know.

**Lead for a fix,** untried. Give such clients an incomplete answer in its place.

**Test.** `TestKnownAClientOfVersion2CanTellThatAnAnswerMayMissAttempts` in `internal/serve`.
