# A planned switch stopped a client's datagrams for a minute

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** After a switch to the standby, four of four Go clients used only TCP for 60 seconds, so a lost packet cost TCP's wait.

**Cause.** A client shows the promoted nodes its old ticket before it has a new one. They decline it, and the client took that to mean that their traffic suits TCP better.

**Fix.** A node that has declined to *open* a channel is tried again once the client has another ticket. A node that declines a large request on an open channel still gets its minute.

**Cost.** A node that declines every ticket gets one more trial with each renewal.

**Test.** `TestANewTicketBringsDatagramsBackToNodesThatDeclinedTheLast` in `internal/proof/sim`.
