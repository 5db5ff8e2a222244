# A refused flood is saved once it has ended

State: fixed

Found by an independent tester.

**How it shows.** Nodes that were just inside their memory reserve refused a bot's new cards for 10 s. About 8 s after the bot had stopped, all its retries were admitted together. Memory passed half of the reserve, and events of known cards were refused from then on.

**Cause.** `refusedForMemory` (`internal/requests/pressure.go`) doesn't count a retry as demand, so the flood looks over once its first tries have faded.

**Fix.** A second count of demand includes the retries that were admitted, and judges retries. They land no faster than would use up the reserve in an hour. First tries are still judged by the first count, so the retries don't get honest new cards refused after the flood.

**Cost.** Most of a refused flood's events of checks are given up after 30 s, logged and marked, where they were saved.

**Test.** `TestARefusedFloodIsNotSavedOnceItHasEnded` in `internal/proof/sim`.
