# An event is called `rejected`, and counts

State: open

Found by an independent tester.

**How it shows.** The retry of a saved event was rejected after `require` was added. So was an event that a stand-in found too early, while its first try was still on its way and was then saved. Neither had `may_count`.

**Cause.** `encodeEvents` (`internal/client/encode.go`) rejects before any shard has looked at the ID. `eventSave.checkHasEnded` ignores a try that got no reply.

**Lead for a fix,** untried. Ask the shard for the ID first, and set `may_count` whenever a try is in doubt.

**Test.** `TestKnownARetryIsNotRejectedByANewRequire` in `internal/proof/e2e`.
