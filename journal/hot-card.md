# The hot card

**Decision.** A hot entity stays on its one shard, where no step takes time in proportion to its size. Once its writes would
delay others, the node refuses that entity's updates and logs the rest of each command. Sample and hold has replaced the
Misra-Gries sketch that found it ([the list of hot entities](hot-list.md)), and the thresholds are now in
[the flow package](flow.md).

## The problem

One card gets 20,000 events a second, each with a new merchant. Its set grows to 16 million members, its shard takes a
hundred times the usual writes, and its neighbours must not notice. Raised until the shard is full, only that card may be
refused.

The runs below are `lately bench --scenario hot-card` at 10,000 checks a second on 3 nodes with 2 cores each, one run for
each figure. [Scenarios](earlier-figures.md#scenarios) has later ones.

## Four ways for it to hurt a neighbour

**A long hold of the shard's lock.** Designed out from the start: a large set is a tree, so it is never rehashed, and the
applier lets go of the lock after a few dozen updates ([engine layout](engine-layout.md)).

**A long turn at the applier.** A shard gets at most 32 KiB of entries at a time, and then goes to the back of the queue.

**No thread to read the socket.** This was the first real cause. With the bot at 400,000 events a second the neighbours'
p99 was 49 ms, on a quiet machine. The applier now had work all the time, so Go never polled the network. Spare threads
([threads and gathering](threads-and-gathering.md)) took it to 9.5 ms at 300,000 offered.

**A queue in front of the neighbours' writes.** A shard's log is one line, so a neighbour's write waits for all of the
hot card's that were admitted before it. We first pushed back only when the whole node had 1 MiB unanswered, which is
20,000 updates of queue. Now a hot entity is also refused once its own shard has 256 KiB waiting. On a busy machine, with
300,000 offered:

| push back at | others' acknowledgement p99 | neighbours' check p99 | the hot card's own check p99 | taken of the bot |
| --- | --- | --- | --- | --- |
| 1 MiB on the node | 127 ms | 10.8 ms | 61 ms | 254,000/s |
| that, or 256 KiB on the shard | 57 ms | 7.7 ms | 26 ms | 244,000/s |

## Finding the card

The node treats commands as opaque bytes, and parsing each one would tax the usual load to guard against a rare one. It
counts one update in 32 in a Misra-Gries sketch of 256 entities, and skips most small commands unparsed. An entity with
more than a tenth of the bytes in the last second is hot. By our calculation the busiest account of ordinary traffic has
about 3% of a node's. The sketch counts what is *offered*: counting only what is admitted would clear the card one second
and let it flood the next.

A refusal is for the entity, not the command. The node cuts the hot updates out, logs the rest, and fills in `overloaded`
for those that it cut. The same sketch feeds the status page.

## Options that we only reasoned about

- **A rate limit for each entity** needs a number from the operator, and refuses a busy merchant while the node is idle.
- **Splitting the card over shards** breaks "one moment of one entity", and an exact distinct count.
- **Moving the hot shard** only moves the problem, since its secondaries apply as much. The other primaries on its node
  move away instead ([placement](placement.md)).

## What is left

At 20,000 a second the neighbours' p99 went from 1.7 to 2.6 ms, well within 8 ms but 1.55 times as much where we aimed at
1.25. We didn't trace it. After the collector's runs were [spaced out](threads-and-gathering.md) and the engine was reworked, 15 minutes of
the bot gave 1.04 times. A flood spread over many keys has no hot entity, so ordinary writers are refused with it.

## Three runs on a shared machine

[The manual's runs](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge) of commit 58aef5b7 had 7 s without the bot, and 14 s with it. **Two of the three miss 8 ms.** These are the neighbours' p99 in single seconds.

| run | cores stolen | before the bot, ms | with the bot, ms | primaries that moved |
| --- | --- | --- | --- | --- |
| 1 | 1.58 | 2.2 to 3.5, and one second of 123 | 2.3 to 4.7 in eight seconds, and 27 to 160 in six | none |
| 2 | 0.01 | 1.7 to 2.9 | 2.4 to 6.3 in twelve seconds. One had 26, and in the next, 31 checks were flagged as `may_miss_concurrent`. | 160 by elections, and 96 by handovers |
| 3 | 0.26 | 1.8 to 6.4, and one second of 52 | 1.5 to 4.7 | 64 by handovers |

The bot adds about a third of a core to the nodes' four, and little to an ordinary second. The misses are stalls. Stolen time explains the first run's.
The second run's look like a node that was [kept from its core](electing-at-once.md), and **we didn't trace them.** A run of [the window's edge](window-edge.md#on-a-shared-machine) had 128 elections with no bot, so the bot need not be their cause.
