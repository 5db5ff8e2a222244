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
| the 77 other seconds | 2,331, nearly all in eight of them |

No event failed, and none of a million judged answers was wrong. 329 of the failures were `hot_key`, although there was no bot.
