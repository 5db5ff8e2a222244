# After a new entity type, a retry gets `saved` or `too_late`

State: fixed

Found by an independent tester.

**How it shows.** An event was saved, and then a type with the same key was added. The event's retry got `saved` a second time, or `too_late` once it was over 5 minutes old. Nothing counted twice.

**Cause.** The retry has an update for the new type, which has never seen the ID. The client called an event `saved` if any update was new, and rejected if any was refused.

**Fix.** If an older type holds the ID, a newer type's `Saved` no longer makes the event `saved` (`internal/client/newtypes.go`). Of two racing calls, the one that reaches the oldest type first still gets `saved`.

The same rule would be wrong for `TooLate`. A first try that ended `unknown` may have reached only the older type, and `duplicate` would then acknowledge an event that the newer type lacks, with complete answers.
So the shard reports `PredatesType` for a late update only while all of that type's answers for its time are incomplete, and the client passes over only that outcome.

**Cost.** For some minutes after a type is added, a client of an earlier release that gets this outcome rejects the event as before, but may give the code `unavailable`. Once the type is filled, a late retry is `too_late` again, with `saved_for` naming the older types.

**Test.** `TestARetryIsADuplicateAfterATypeIsAdded` in `internal/daemon/httpapi`.
