# Datagrams between machines

## The questions

On [one machine](fleet-on-one-machine.md) no packet is lost or late, all clocks agree, and nodes wait for each other's cores. That leaves three questions which only separate machines answer. We wrote them down before borrowing any.

1. With 96 nodes that have cores of their own, how far is a check from the bare packets of the same network? Over TCP it was [1.3 to 1.5 times their p50](fleet-with-many-callers.md#longer-waits), and primaries were handed over 378 times with no fault.
2. Do channels, inquiries and stand-ins, whose timers were all tried on loopback, stay calm on a network whose round trips vary by tens of milliseconds? Do they work when a machine or a zone really falls silent?
3. Does a fleet of about a thousand nodes carry the full load with no failed call, and with a p50 within 1.5 times a bare round trip's? We [calculated that it needs no relays](fixed-costs.md#two-hops-for-a-thousand-nodes-not-built), and only such a run can refute that.

[An echo](../experiments/echo) runs on the same machines during each run, since the network's speed changes with its load.

## 96 machines

Commit 72c83a7c ran on 96 four-core machines in three zones, with 32 eight-core machines for the 960 clients and 32 consumers. Their network runs through tunnels in user space, with packets of at most 1,500 bytes.
TLS was on, with the full population and half an event of history for each account. One run of 60 s at the full load:

| | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- |
| a bare round trip | 1.71 | 8.8 | 20 |
| the slowest of four, as a check has four entities | 2.21 | 11.3 | 25 |
| **a check,** from when it was due | 2.75 | 13.1 | 29 |
| a check over TCP, on another day, beside a floor of 3.8 and 25 | 5.4 | 45 | |

Nothing failed, none of 791,000 judged answers was wrong, and no primary moved. Acknowledgements kept their bounds: 92 ms for batches, and 918 ms for the events of checks.
A node took 438 µs a check, and its machine, with the tunnel, three times that. The median node sent and received 6,500 datagrams a second, and the busiest 14,000.
So a check is 0.5 ms behind the bare packets at the median, of which the load's own half-millisecond tick should explain about half, and 1.8 ms behind at the p99.

A second run of 85 s had a timeout of 50 ms. A cut there reaches the machines one by one, within about a second.

| | checks that failed, of 60,000 a second |
| --- | --- |
| one node is cut off, and returns 10 s later | none in the 2 s after either |
| a zone is cut off | 2,812 in 2 s |
| it returns 15 s later | 1,197 in 2 s |
| the 77 other seconds | 2,331, nearly all in nine of them |

No event failed, and none of a million judged answers was wrong. 329 of the failures were `hot_key`, although there was no bot.
The bare echo had waits of over 50 ms in six of those nine seconds too, so machines stalled then. Two others came just after the return.

That run led to two changes, which have not run on separate machines since: clients now [outlast a cut that spreads machine by machine](a-zone-that-returns.md), and a key is [hot only above its usual share](spare-time-for-hot-checks.md).

## Toward a thousand

First 1,000 nodes ran on one busy 32-core machine. A node reserves about 110 MB of disk, which that machine lacked, so the build had log segments of 4 MiB in place of 16.
`lately init` took 11 s on the quiet machine and 43 s on the busy one, and an idle node took 1.7% of a core. At 200 checks a second nothing failed, and none of 1,882 judged answers was wrong.

We then asked for 984 machines, and could borrow at most 500. So 465 two-core machines each ran a node and two of the 960 clients, 32 four-core machines each ran a consumer, and the judge had eight cores.
The rest was as above, at commit 6c33c5d6 and the full load. One run each:

| | seconds | check p50, ms | the slowest of four bare round trips | ratio | check p99 | bare p99 | a node's µs a check | failed calls | handovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 90 | 5.12 | 3.26 | 1.57 | 31 | 22 | 1,012 | none | 4 |
| no node is paced | 60 | 3.97 | 3.17 | **1.25** | 1,114 | 27 | 1,153 | none | 12 |

One bare round trip had a p50 of 2.1 ms in both. None of 2.5 million judged answers was wrong. Batches were acknowledged in 139 and 156 ms at p99, which misses their 100.
A node's machine had 3,600 datagrams a second and was a quarter to a third busy. A consumer had 15,800, on 1.2 cores. So at this size no relay is needed.

**Nodes paced themselves on idle machines.** The tunnel and the load woke on the node's core, so the one node that we looked at waited for a core four fifths as long as it ran. One worse second makes a node [crowded](sharing-cores.md),
and it then stays so. That saved an eighth of its CPU where CPU was plentiful, and cost each check over a millisecond. A node with several cores now isn't paced while they are idle for over half of the time.
The second row simply had pacing off, and the rule itself has not run on those machines.

**The second run's p99 is one client's.** The judge sends all checks of the hottest merchant, 4,300 a second, from one client. Its host took 31% of its machine's time, and for 30 s its checks waited 0.1 to 1 s.
Its median then fell to 15 ms, but its p99 stayed at 1.1 s in every second. The median load process had a p99 of 23 ms.
The simulator then showed a client that never released one shard's queue after an outage, so that its checks waited half of their timeout. That is fixed.
