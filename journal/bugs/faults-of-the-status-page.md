# Small faults of the status page

State: open

Found by an independent tester.

**How it shows.** The hot list freezes with no sign under the pointer. "Ended ago" fails with the prefilled window. Narrow screens cut digits off. After a revocation, the last answer shows again for the next token.

**Cause.** The page's scripts and styles, in `internal/server/statuspage`.

**Lead for a fix,** untried. Say that the list is paused, shorten the window by the time ago, let numbers wrap, and clear answers with the token.

**Test.** `TestKnownThePageAsksWhatWasTyped` in `internal/proof/e2e`.
