# A sender answers the roll call before it has marked what it gave up

State: fixed

Found by two independent testers.

**How it showed.** A zone with a gateway and a primary was cut off for 45 s. The gateway gave up 20 counted attempts. When the cut ended, the new primary stopped flagging about 0.2 s before the marks came, and 20 more attempts got the trusted counts 1 to 20.
In another run nobody read a gateway's log. About 470 of 600 cards whose events it had given up then answered 0, trusted.

**Cause.** A client held its answer back for a fixed 10 s after it gave an event up, though a mark takes as long as the cut does. And it logged each event before it queued the mark, so a full pipe stopped the marking.

**Fix.** The timer is gone. The client counts, for each shard, the events and marks that it has yet to deliver, and answers only at zero. The count begins under the client's lock, as the event ends, since the shell gets the event only after that lock is released.
The log lines go through a bounded queue and a goroutine of their own. Queuing each mark before its line would not have been enough: one step gives up many events, and the first line blocked them all.

**Test.** `TestRollCallsWaitForAsLongAsMarksDo` and `TestAStalledLogHoldsNoMarkBack` in `transport`, and `TestAnEventThatWasGivenUpDelaysOnlyItsShardsRollCall` in `client`.

**Cost.** A stalled log keeps up to 131,072 lines in memory, and only counts further events.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
