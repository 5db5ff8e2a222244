# A held-back update's flag ends before it is saved

State: fixed

Found by an independent tester.

**How it showed.** A bot on one device tried 400 cards, and its client's link was then limited to 5 Mbit/s. In three runs, 48, 20 and 3 of another client's answers about those cards were trusted and short, by up to 38 attempts.
With 13 nodes and a fifth of the client's datagrams lost, 498 and 194 were. Without a fault, none was.

**Cause.** The client [named the keys](a-hot-checks-other-keys-are-unflagged.md) only of the updates in its queues of held-back ones. After a moment's silence of a node, up to 30,000 had left those, and waited in the shard's outage queue or for room in the node's window. Their names lapsed there.
A client that was closing named none. Nor did any client name the keys of the checks that ran out of time in an overload, which were most of the bot's.

**Fix.** The client watches the event of each check that it has held back, or that fails while a node asks for cuts. Every 250 ms it goes through those events, and names each late update that is unsettled, wherever it waits.

**Tried.** Watching every event that isn't pending flagged cards for seconds after an ordinary failover, which two tests of the roll call showed.

**Tests.** `TestAHeldKeyStaysNamedUntilItsUpdateIsAcknowledged` and `TestTheKeyOfAnyFailedCheckIsNamedWhileItsPrimaryLacksTheUpdate` in `internal/client`.

**Cost.** With 16,000 unsaved events, a pass took up to 12 ms on a busy machine. A client with no such event makes none.

A name now [lasts until it is withdrawn](../one-outbox.md), and any `unknown` event is watched.

**What remains.** Names share their connection with updates, so a link that can't carry them in time acts like one that is [cut](held-back-attempts-of-other-keys-are-unflagged.md).
The slow link still had 0, 5, 3 and 0 short answers. With the lost datagrams, when the client saved under 100 events a second, it had 139.
