# A resent check's event was rejected as too late, and counted

State: fixed

**Found by** an independent tester, in release 1bcdac62. An event reached its primary on time, and its commit stalled until it was over 301 s old. The caller sent the check again, and got `rejected` with no `may_count`. The card then counted it.

**Cause.** A read judges admitted updates by its own time, and not by their entries' stamps. So it left the first try out, and called the resend too late.

**Fix.** That verdict has `may_count` if the primary has left out an admitted update of the entity that was on time when its entry began. A stand-in can't see the log's end, so it says the same unless the event is too late by the stamp that it has applied.

The same tester saw events near a limit of time called `pending`, where the manual said `unknown`. Only a verdict of `duplicate` gets there, so those events were already saved. The manual now says so.

**Test.** `TestAResendThatIsTooLateMayCountWhileItsFirstTryMayBeInTheLog`, in `internal/replicaset`.

**Cost.** A stand-in takes the shard's lock once more for an event that is too late.
