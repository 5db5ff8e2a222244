# A flood's flag outlasts a failover

State: fixed

Found by an independent tester.

**How it showed.** A shard got a new primary during a flood. Its clients saved their backlog within 3 s of the flood's end, but all of its answers had `may_miss_concurrent` for 37 s more.
So they had after the death of a primary that had refused a single event. No answer was wrong.

**Cause.** In a flood, a client gave a node one name for all keys, and told no other copy. A successor inherited only the time at which the last such name would lapse. For refused events too, a `Forward` gave only a time.

**Fix.** A flood's name is now for one shard, and goes to all its copies, as the name of a key does. A successor then has the names, and their withdrawals, from the clients themselves.
A `Forward` has a Bloom filter of 1,024 bits with the entities whose events the primary has refused, and a successor flags only those.

| option for the flood | verdict, by reasoning |
| --- | --- |
| A name for each shard, withdrawn with its last update | In a fleet a client has a few late updates a second for each shard. Names would come and go with them, and take several times the packets of the checks that a flood answers. |
| **The same, kept for half a second after its last new update** | A name then lasts through the flood, and rides with the outbox's flights. It deletes the client's list of successors and the node's extra shard. |
| The primary passes on the names' serials | That is 4 KB for a fleet's clients, and always out of date when the primary dies. |
| A successor flags only until living clients can have reached it | A client that is cut off would lose the flag that it had asked for. |

A fleet's packets in a flood were not measured. An entity in the filter stays flagged for the 40 s even if its event is saved sooner, since the successor doesn't know the event.
Clients of version 6 name no keys to secondaries, so their held-back checks still flag a successor's whole shard.

**Tests.** `TestAFloodsFlagEndsWithItsEventsAfterAFailover` and `TestADeadPrimarysRefusedEventFlagsOnlyItsCard`.
