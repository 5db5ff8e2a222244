# The status page answers a quoted key for another entity

State: open

Found by an independent tester.

**How it shows.** With cards `"c1"` and `c1`, typing the first gives the answer for the second.

**Cause.** The question box reads the key as JSON.

**Lead for a fix,** untried. Send a string's key as it was typed.

**Test.** `TestKnownThePageAsksWhatWasTyped` in `internal/proof/e2e`.
