# Deposits that wait for 9 minutes are dropped unmarked

State: fixed

Found by an independent tester, from reading. It was reproduced in the simulator.

**How it showed.** In both cases the card lacked an event that a check had counted, and was complete.

1. All disks were full, with their reserves used up. A primary counted and refused the event, and its sender died. Room was made after 11 minutes.
2. A cut-off primary alone counted an `unknown` event, and its sender died. The node was cut off, frozen or stopped for 11 minutes.

**Cause.** Holders dropped [deposits](../deposits.md) after 9 minutes, since a shard soon forgets their IDs, and would then mark events that it has saved.

**Fix.** For the first case: after 7 minutes no shard would accept the event, and its ID would still be remembered. A copy that is up to date then, and lacks the ID, keeps that deposit until it is marked.

For the second: a copy keeps the events that it has counted for any time, each with its sender's ID. The primary marks an old one unless that sender is connected or has said farewell, since a sender saves or marks its own events.
The mark is a span, which has no key, because the key may have been erased meanwhile. Old deposits that no check counted on this copy are still dropped. The copy that did count them answers for them, and if that has failed too, [the shard is marked](../beyond-one-failure.md).

**Tried.** Marking all old deposits would flag a moment's entities after every long absence of one node. Judging them all by their senders' connections did that too, in the simulator, since an idle client hangs up after 2 minutes. So only counted events are kept, and a client stays connected while it has lost a node.

**Tests.** `olddeposits_test.go` in `internal/proof/sim`. `TestADeadSendersEventIsMarkedAfterALongRefusalOfAllWrites` and the four cases of `TestACopyThatWasLongAwayHasADeadSendersEventMarked` fail without the fixes.
`TestACopyThatWasLongAwayMarksNoEventThatItsSenderHasSaved` fails if the idle client hangs up.

**Cost.** A deposit takes 8 bytes more, and a missed one keeps its part of a node's 32 MiB for as long as the refusal lasts.
The last events that a node counted before 9 minutes away can be marked although they were saved: if their sender has crashed since, was cut off with the node and returns after it, is idle and had never lost the node, or has closed and the primary has restarted since.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
