# A refused flood is saved once it has ended

State: open

Found by an independent tester.

**How it shows.** Nodes that were just inside their memory reserve refused a bot's new cards for 10 s. About 8 s after the bot had stopped, all its retries were admitted together. Memory passed half of the reserve, and events of known cards were refused from then on.

**Cause.** `refusedForMemory` (`internal/serve/pressure.go`) doesn't count a retry as demand, so the flood looks over once its first tries have faded.

**Lead for a fix,** untried. Count a retry that is admitted.

**Test.** `TestKnownARefusedFloodIsNotSavedOnceItHasEnded` in `internal/proof/sim`.
