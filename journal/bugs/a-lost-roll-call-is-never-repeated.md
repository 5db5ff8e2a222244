# A roll call whose datagram is lost is never repeated

State: fixed

Found by an independent tester before the release.

**Steps.** With 13 nodes and an idle gateway, kill a primary, and drop the datagrams to the gateway for 2.5 s.

**Seen.** The shard's answers were still flagged after 9 s, although every sender was well. No answer was wrong.

**Cause.** In a [channel](../checks-in-datagrams.md) only the client has a timer, which runs while it is owed a reply. An idle client doesn't know that it is owed a [roll call](../roll-call.md).

**Fix.** The primary calls the absent senders again after half a second, and then at doubling gaps.
A shard that drops out of a roll call, as while it has no lease, now also needs a new one. Answers to calls that had left it out would have counted for it. That was found by reading, and never seen.

**Test.** `TestAnIdleSenderIsCalledAgainIfItsDatagramIsLost`.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
