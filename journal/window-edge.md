# The window edge

**Decision.** Nothing happens at the moment when data expires. A question ignores what lies before its window, and a sweep
frees it later at a steady pace. The sweep hurries only when memory is short, or on a quiet node
([engine layout](engine-layout.md#the-last-bytes-at-node-share)).

## The problem

Millions of buckets, set members and event IDs can expire in the same second, after a burst or after a long stop. Anything
that does work *when* data expires then does all of it at once.

## The choice: nothing happens at the edge

- A question ignores what lies before its window, so no answer depends on whether expired data is gone yet.
- A write trims the object that it touches anyway, once an eighth of it is due.
- Event IDs lie in a log in the order in which they expire, so expiry moves one pointer ([where IDs live](where-ids-live.md)).
- A checkpoint leaves expired data out.
- A sweep takes the rest, at a fixed pace: 300 µs in every 10 ms, whether or not anything has expired.

The pace comes from the target. A node at 10,000 checks a second uses over a core, and no second may use 1.2 times the usual.
The engine sweeps 20 million expired items in 0.83 s of CPU, in slices with a p99 of 111 µs, so at 3% of a core they are gone
in about half a minute. Passes start 20 s apart. Above 90% of the memory budget the sweep runs ten times as often, since
refusing writes is worse than using CPU.

A sweep goes by the log's stamp and not by the clock, or a fast clock on one copy would trim what another still answers with.
So an idle shard logs a tick every 10 to 20 s. All shards tick in the same step and share one fsync.

## Options that we only reasoned about

- **Timers or a timing wheel** put the work exactly at the edge, and cost memory for each item.
- **Dropping whole partitions by time** is free at the edge, but a question would visit one partition for each slice of its
  window, and a tiny entity would no longer be one record.
- **A sweep that speeds up when it finds much to free** brings the spike back.

We built none of them, as the first design showed no edge to remove. [Scenarios](earlier-figures.md#scenarios) has the figures.

## With IDs full

Each run had three nodes on 6 cores of an 8-core Zen 5 virtual machine, and the load on the other two. The live events' IDs had been expiring for at least 40 s at the edge.

    lately bench --scenario window-edge --edge-after 11m --callers bulk --history 20 --checks-per-s 10000 --server-cpus 0-5

| one run each | before [the roomy index of IDs](engine-misses.md#a-fourth-round), with `12m` | with it |
| --- | --- | --- |
| the busiest second's CPU from the edge on, against the usual | 1.07 | 1.07 |
| the rise in resident memory, of over 10 GB on three nodes | 7 MiB | 36 MiB |
| the median second's p99, in the 130 s before and after | 5.2; 5.0 ms | 5.0; 3.5 ms |
| the worst second's | 21; 27 ms | 18; 22 ms |

CPU and memory are flat. The worst second misses 8 ms on both sides of the edge, so these runs can't show whether the edge alone would.
With the roomy index a node held 3.77 GB against 3.61, and its IDs took three minutes to shrink to their usual size. Neither run gave much memory back to the system in that time.

## On a shared machine

[The manual's runs](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge) of commit 58aef5b7 had three nodes of two cores, which were 60% busy. The edge came about a minute after the load of its items, so no ID expired with them.

| one run each | cores of its own, with 0.17 stolen | crowded cores, with 0.40 stolen |
| --- | --- | --- |
| seconds with a p99 over 8 ms, before the edge | 5 of 60 | 57 of 70 |
| from the edge on | 3 of 134, the first after 47 s | 105 of 133 |
| the busiest second's CPU from the edge on, against the usual | 1.25 | 1.07 |
| the same before the edge | 1.05 | 1.06 |

Slow seconds are no more frequent after the edge than before it, but the worst second still misses 8 ms on both sides. The first run had 128 elections with no fault, so its nodes stalled. We didn't trace that, nor its busiest second.
