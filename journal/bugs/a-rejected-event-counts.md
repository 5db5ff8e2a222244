# An event is called `rejected`, and counts

State: fixed

Found by an independent tester.

**How it shows.** The retry of a saved event was rejected after `require` was added. So was an event that a stand-in found too early, while its first try was still on its way and was then saved. Neither had `may_count`.

**Cause.** `encodeEvents` (`internal/client/encode.go`) rejects before any shard has looked at the ID. `eventSave.checkHasEnded` ignores a try that got no reply.

**Fix.** Before the client rejects an event that an earlier schema or a check may have accepted, it sends each of the event's entities a lookup: an update with the ID, no inputs, and a time so far ahead that it can't be saved. The event is `rejected` with `may_count` if an entity holds the ID, doesn't answer, or may have forgotten it. It is not called `duplicate`, since values that don't fit can't be compared. A check's event that a stand-in finds too early has `may_count` if a try of it got no reply. Testing only for a write that the client had stopped waiting for was not enough: under a short timeout the read moves on while the write is still out.

**Test.** `TestARetryIsNotRejectedByANewRequire` and `TestOnlyAnInvalidEventThatWasSavedMayCount` in `internal/proof/e2e`. `TestATooEarlyEventMayCountOnlyWhileATryIsOut` in `internal/transport`.

**Cost.** Once a schema has been changed, an invalid event takes a logged write before it is rejected, and nodes count that write as `too_early`.
