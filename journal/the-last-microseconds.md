# The last microseconds of a check

**Decision.** A loop divides up its turn by one clock, not two. A node sends its peers' frames and passed answers from a socket that no poller watches. It prefetches the parts of a tail that move between its loops.

**Together they save about 2% of a node's CPU, which whole runs can't show.** The one larger gain that we found, about 5%, serves only clusters within one zone, and is kept as a patch.

## The problem

A check's CPU sets the capacity, and the headroom for the bad day's sale. On a Zen 3 it [had risen](packets-of-a-check.md#at-the-real-size) from 203 µs in a680ff8b to 236, at 24,000 checks a second.

## Measuring

All runs had three nodes of two cores on an Intel Xeon (family 6, model 207) that had other work on other cores. The host stole under 0.1 cores. *Loopback* is the `service` shape without TLS, and *zones* is the bad day's network with no trouble.
**Nothing here ran on a Zen 3, or at the bad day's real size.**

[Variants took turns](../experiments/segmenting-datagrams.patch) in all processes, without PGO, and `perf` samples were sorted by the variant of their moment. **Periods must be short.** With 230 ms, a variant's CPU was good to 0.8%, and even applying,
which no variant touched, differed by up to 7%. With 61 ms those were 0.2 to 0.4% and under 2%. Whole runs with PGO took 126 to 130 µs at 44,000 checks a second, and 165 to 183 at 24,000, and the later builds were not the cheaper ones.

## Where the time goes

This is µs a check, with PGO and the three changes, on loopback at 40,000 checks a second. The p99 was 2.1 ms.

| answering | applying | the host's steps | UDP in the kernel | peers' frames | passing and releasing answers | polling and TCP | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 29 | 27 | 19 | 21 | 6 | 7 | 4 | 14 | 128 |

Outside the prefetches, no line of the program had over 0.5 µs in a profile at 24,000. Most of the largest were first touches of a cache line that the other loop had written.
a680ff8b took 149 µs at 24,000 checks a second, with 2.8 packets, beside 165 and 6.2 before these changes. At 40,000 it failed nine checks in ten, in one run, with its callers seconds late. So a lower cost at a moderate load says little about capacity.

## What each change gains

The changes were switched together. They touch different functions, so each row has the µs of its own, before and after. The load was 46,000 checks a second on loopback, and 30,000 in zones.

| change | measured in | loopback | zones |
| --- | --- | --- | --- |
| **One clock for a turn.** Each reading had also read the wall clock, to notice a suspend. Only polls, steps and answers still do. | the clock | 3.0; 2.5 | 3.3; 2.5 |
| **A socket only for sending.** For each datagram that leaves a watched socket, the kernel takes the poller's lock to report the room. | `sendmmsg` | 14.8; 14.0 | 14.3; 13.2 |
| **An answer's places are prefetched:** the open batch, and the list in which it waits. | answering | 29.2; 28.6 | 29.8; 29.4 |
| **A step prefetches the batches that it takes,** and no longer writes to each shard that is merely waiting. | forwarding | 5.4; 5.2 | 7.0; 6.3 |
| Not taken: prefetching for `Confirm`s, and the room for a secondary's batches. | receiving tails | 3.5; 3.6 | 4.4; 4.6 |
| Not taken: a frame's pieces leave as one, by `UDP_SEGMENT`. That was 0.6 and 0.8 fewer sends a check. | `sendmmsg` | 14.0; 14.2 | 13.2; 13.7 |

The nodes spent the saving on 2 to 5% more steps, so their CPU stayed the same. Checks over 4 ms fell from 1.7% to 1.0% on loopback, and from 1.4% to 1.2% in zones. A few bad periods make up those shares.

**Wrong guess: fewer sends cost less.** Neither network here can segment, so the kernel did that itself, for as much as it had saved. A network card that can might gain. We didn't try `UDP_GRO` on the receiving side.

A renewed profile for the compiler changed nothing: two builds of `roundbench` that shared a core agreed within 1.4%, twice.

## No passing while a node lags

A [passed answer](passed-answers.md) saves a trip, and costs a seal and its bytes in a frame. An [earlier run](packets-of-a-check.md#what-didnt-lower-the-cost) at 24,000 checks a second found that free. Near the capacity it isn't.
A full node's CPU can't differ between variants, so the cells are what a check took *outside applying*, in µs. Applying gets the rest, and works off what the other variants' periods have left.

| | always passed | not while applying is 8 ms behind | never |
| --- | --- | --- | --- |
| loopback, 47,000 a second, which was just held | 96.1 | 91.4 | 90.8 |
| loopback, 52,000, an overload | 93.5 | | 85.1 |
| zones, 36,000, an overload that also made the callers late | 126.8 | 118.1 | |

So the middle rule frees 4 to 5% of a node, and passed three answers in ten in the first row. The mean wait was the same there. A first run at 46,000, with the long periods, had shown no gain.

Between zones a node often lags that much long before it is full, and each check would then take a trip longer. We had no run of the real size to judge that by. So [the patch](../experiments/no-passing-within-a-zone.patch) applies the rule only where
all of a shard's voters are in one zone. **It was left out,** for two reasons:

- It would raise the benchmark's capacity, and nothing for a cluster in three zones.
- The simulator's stories of bots, sales and floods name no zones. They would have stopped testing what such a cluster does when it lags.

One of those stories failed with the patch, in one seed of six: `TestAFloodFlagsAnswersUntilClientsHaveSentItsEvents`. Its answer counted all 103 attempts. But the story also expects that every event is acknowledged when it first sees no flag, and 15 took another 20 ms.

## A robbed machine recovers

One earlier run [collapsed at 34,000 checks a second](packets-of-a-check.md#three-nodes-at-34000-checks-a-second) while its host stole cores. To see whether such a collapse outlasts its cause, real-time programs took the cores of the nodes and the callers,
in random pieces of about 6 or 12 ms. The load was 38,000 checks a second on loopback, with a timeout of 2 s. Each row is one run, and no judged answer was wrong.

| taken | meanwhile | no check was flagged or failed from |
| --- | --- | --- |
| two fifths of the time, for 4 s | The p99 was up to 460 ms, and then a tenth of the checks were flagged. | about 2 s afterwards |
| two thirds, for 6 s | Nodes answered about two thirds of the load. In the end nearly every check was flagged or failed, and 576,000 events were refused. | about 5 s afterwards |

Neither lasted. The flags went on until the clients had sent the events that they had kept. So that run's collapse may just have been a theft that didn't end, but we didn't reproduce it.

## Two costs of the test rig

- **The bursts inside one load process** [in a sale](handovers-in-a-sale.md#what-the-other-bad-checks-wait-for) were its one core being full. In an execution trace it ran for 240 of each 250 ms during a burst, and for 150 to 225 otherwise, and never collected garbage.
  Its generator and its sockets' watcher then waited in Go's queue for most of the time. Timers took 0.1 to 0.2 of the core in a burst, and half of that otherwise. That run's nodes shared their six cores.
- **Timer interrupts take 4 µs a check in zones,** and 1 on loopback. This kernel's TCP is BBR, which paces by a timer, and the test network sends one segment at a time. We left the choice of congestion control to the machine's owner.
