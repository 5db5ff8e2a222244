# A node's fixed costs in a fleet

**Decision.** In a cluster of more than 12 nodes, a node fsyncs once in a round at any load. Only a blocked caller or an import gets more.
It has no more peers than it has primaries, and sends each one packet in a round.

## The problem

96 nodes at 500 checks a second, which is under 1% of their load, kept 15 of 32 cores busy.

Unless it says otherwise, a figure here is from 14 nodes with 56 shards on two virtual cores of an AMD Zen 5, with 140 clients on a third, while other work used the machine's other cores.
*Idle* is 73 checks a second, which gives each node what it gets in that fleet.

## Rounds in a fleet

Three rules gave writes a round at once, or made secondaries fsync at once: the node was quiet, it had been idle for a round, or the round was over 32 KiB. On three nodes each costs two more fsyncs.
In a fleet a node had eight peers, and is quiet up to 200 writes a second. An idle fleet made 175 fsyncs a second on each node, where a full one makes 41.

| option | verdict |
| --- | --- |
| Drop the three rules in a fleet. | A caller that blocks on each event would wait for two rounds, unless it sent eight in a row without a pause. An import would run at a chunk in two rounds. |
| Keep them for writes whose client has nothing else in flight. | That is true of most writes of an idle fleet. Quick replies keep it true. |
| **Keep them for imports, and have the client say when a caller is blocked.** | The client knows whether `Record` or `RecordAsync` was called. This also fixed [a lone caller's wait](bugs/a-lone-caller-waits-for-rounds.md) in a busy fleet. |

Idle, one run each, that took a node from 180 fsyncs a second to 40, and from 81 ms of CPU a second to 55. Streams now wait as they do under load: their acknowledgements' p99 went from 25 ms to 90, where 100 is promised.

## Four peers

Frames were already one for each peer and round, whatever the number of shards. So one group for each set of replicas, which we had planned, would save only a few messages inside each frame. What costs is the number of peers.
A throwaway prototype with four peers and one shard a node saved about 20 µs of a check's 335, but left a dead node's whole load to one heir.

The shards need not go. With 384 shards a node leads four, so it can have at most four heirs, and the other four peers spread nothing. A new fleet's node is now in two copysets, and leads two shards in each.
Each of its four peers inherits exactly one. A node with more primaries gets more peers, up to eight.

The price is that a lost node's copies are rebuilt from four nodes, not eight. A cluster that grows into a fleet keeps about eight peers, since shedding them would cost copying.

## Packets that rounds don't explain

Four peers and 40 rounds make 160 packets a second, and heartbeats 43 more. Tracing `net_dev_queue` by stack found 302, and about 80 bare acknowledgements of TCP. These runs had 15 nodes, 60 shards, TLS and 2,000 checks a second:

| change, in turn | a node's packets to its peers, a second |
| --- | --- |
| four peers | 302 |
| a round's frames wait up to 6 ms for its fsync, not 2; heartbeats share their packets | 241 |
| former witnesses fall silent | 193 |

- **The wait.** An fsync is three requests to this disk, and on a shared core the thread waits for its turn after each. Frames that left first were followed by a second packet with the acknowledgements.
- **Heartbeats** now leave with the last round before they are due, on the entries' connection. One a second keeps the other connection open, and so does any after one that was not echoed. So a stalled connection costs two heartbeats, and no lease.
- **Witnesses** were meant to be asked only while a clock is in doubt. But a node that had dropped one took its next heartbeat for a new peer's, and answered for two more seconds. The two never stopped, so each of 96 nodes had about twelve such peers.
  Nothing failed, and so no test saw it.

All three rows together took the nodes from 694 to 641 µs a check in one pair of runs, which is 7 ms a second for each node.

## Rounds that spread out

A check's event is to be durable within 50 ms. It waits up to 24 ms for its primary's round, and then for the first round of a secondary. We had taken that for safe, and nothing measured it.
But a check has four entities, and for one of them both secondaries often have their rounds just before the primary's. A build whose clients let no acknowledgement wait showed the time from outside:

| checks a second | p99 until the sender is told, ms | with rounds that spread out |
| --- | --- | --- |
| 400 | 53 | 41 |
| 1,500 | 52; 53 | 48; 49 |

In all these runs the benchmark's scrapes held the nodes' cores for about 20 ms in each second.

| option | verdict |
| --- | --- |
| Rounds every 21 ms. | A seventh more packets and fsyncs. |
| Give each zone a third of the interval, by the wall clock. | It needs exactly three zones, and clocks within a millisecond or two. |
| **A node whose entries took over half an interval puts its next round off, by up to 2 ms.** | That moves it toward its secondaries' next rounds. It needs no clock and no message, and where it can't help, it only makes rounds 8% longer. |

A paced node begins a round at its next poll, so the next one is counted from when this one was due. In a model of 96 nodes that took the p99 from 47.4 ms to 45.7, for 4% more rounds.
Shifting only after three quarters of an interval, and twice as far, gave 44.6 there, but failed the simulator's bound for nodes that aren't paced.

## What is left

With all of this, a node that sizes itself by the CPU that it gets, and rarer scrapes, an idle node took 34 ms of CPU a second with TLS, and 48 in a run under a profiler. The aim was 30.
A profile is flat: about a quarter is the host's steps with their packets, and a tenth each the log, sleeping and waking, Go's scheduler, and checks. Most of it is cache misses after a sleep, so only fewer rounds would cut it much.

## Two hops for a thousand nodes, not built

Among 1,000 nodes, each of 32 consumers has 22 updates a second for each node. We had planned to send those through [a relay](flow.md#the-relay-which-lost).

The simulator, with that rate on each pair of 48 nodes and 32 clients, counted 23.8 packets a second for a pair, both ways, and acknowledged every event within 100 ms. A node sent its peers 170.
So a node of the thousand would have 760 packets a second for consumers, 340 for peers, and about 670 for checks. That is a third of the 5,500 that one core took behind a tunnel. A consumer would have 23,800, and need five such cores.

The other rows are calculated. The bound of 100 ms leaves about 15 ms for each hop's gathering.

| batches go | a consumer's packets a second | a relay's | verdict |
| --- | --- | --- | --- |
| **straight to their primaries** | 23,800 | | Only 32 machines need to be larger. |
| through one relay for each 31 nodes | 4,300 | 8,400 | 32 nodes need to be larger, or one check in eight meets an overloaded node. |
| through each of those 31 in turn | 4,300 | 126 at once, twice a second | Every node's core is then held for 20 ms at a time. |
| through a peer of the primary, inside its rounds' packets | 9,400 | no more between nodes | Two more rounds miss the 100 ms. |

A relay moves the packets from machines that no check waits for to machines that checks do wait for. It may still pay for `pods`, whose every caller sends single events.
