# One partition loses pending events

State: fixed

Found by an independent tester at 0da54a9e.

**Steps.** Cut off a zone that has a card's primary and a gateway. Send 20 attempts through that gateway while the primary's lease lasts. After 45 s, send 20 more through another zone, and end the cut.

**Seen.** The first 20 got `pending`, and were never saved. A limit of 10 was passed twice, with no flag.

**Cause.** A sender gave its events up after 30 s, and a new primary stopped flagging after 40 s, whether or not senders could reach it.

**Fix.** A sender tries a pending event for 6 minutes. A new primary flags for as long while a voter stays silent. A primary whose secondaries have been silent for 200 ms calls no event pending.
[The decision](../one-operation.md#a-partition-that-takes-a-primary-and-its-sender) has the options, and the limits that remain.

**Tests.** `TestTheLogOwnsPendingEvents` and `TestAPrimaryCallsNoEventPendingOnceItsSecondariesAreSilent` in `internal/proof/sim`.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
