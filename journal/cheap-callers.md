# What a check costs its caller

**Decision.** The client reuses each call that met no trouble, keeps no buffer for a node, and prefetches a node's state for several nodes at once. The clients
of one process share equal maps and a poller.

## The problem

The aim for a fleet's callers is about 120 µs a check, with the consumers' batches and the load's own work. The first run of 96 nodes, which saturated a Zen 3, took 392.

The same code runs three times faster against three nodes. A client of a fleet uses each node two or three times a second, so every line that it touches is a cache miss,
and in a virtual machine a miss of the page tables too. The profile is flat, and its unit is the cache line. A check touched about 55 for each of its four nodes, 100 in its
client's own copy of the schema, and 64 of fresh heap (counted from the code).

## The changes

The figures are µs a check from `perf`, for one process with 400 clients and 17 consumers of 13 nodes. That has as many pairs, as often used, as a process of the full fleet.
The machine was busy, and the total moved by a fifth between equal runs, so each row gives only the functions that it changed.

| change | before | after |
| --- | --- | --- |
| Clients with equal maps share one, with its codec: encoding a check | 24 | 13 |
| Prefetch the four nodes' state level by level, and borrow the frames' buffers: submitting a check | 12.6 | 6.0 |
| Reuse calls: allocating | 9.7 | 5.7 |
| Outage queues and open batches only for the shards that have them, and prefetching for replies and batches: receiving, two pairs of runs | 72; 57 | 56; 45 |
| the same: sealing and sending batches | 27; 22 | 15; under 14 |

Each step also searched all channels that waited for a reply, of which a consumer has 96. That was 17 µs in the full fleet, and now happens only when one is due.

The client's state for a shard fell from 576 bytes to about 200. With 384 shards it had been more than half of what the collector marked in a client.

## Reusing calls

A silent node's slots and a shard's queues keep pointing at operations that have ended, and the shell may cancel a call after its end. A call that was reused
under such a pointer could get another's answer.

| option | verdict |
| --- | --- |
| Count references | Every queue, present and future, must then count rightly. Not built. |
| Generations in each pointer | The same, with a check at each use. Not built. |
| **Reuse only a call whose operations were each sent once, and ended by that reply** | Chosen. New code that holds an operation back is safe by default, and an outage merely makes garbage again. The simulator reuses calls too. |

A check now allocates nothing but its event's result and a copy of each list of items, and a batch only its results. Those are the caller's to keep. A test pins the counts.

## Waking

A datagram that wakes a sleeping thread costs the two ends about as much as the datagram does. So a poller with at least eight clients and 4,000 arrivals a second
looks at its sockets each 0.5 ms, and is not woken. That helps only a process with many clients, and adds a quarter of a millisecond to a check.
Three pairs of runs on the busy machine settled little: 181, 180 and 167 µs a check without it, and 138, 200 and 166 with it, while the nodes' own cost moved as much. Context switches fell from 0.9 a check to 0.6.
In a throwaway program in C, polling each millisecond took a packet from 22 µs to 16.

## A second pass, and how to measure 1%

The whole fleet's callers then took 178 µs on a Zen 3, and the aim became 110. **That is missed, and this pass gained only a few percent.**

Whole runs on the busy machine differed by 10%, and two runs side by side by 5%. So a throwaway build drew 13 switches at random every 60 ms, and logged its CPU time and its checks.
A regression over 90 s then gives each switch by itself, to about 1 µs. Switches that were wired to nothing showed up to 1.3.
The process had 200 clients and 12 consumers of 16 nodes, and took 142 µs for each of 4,000 checks a second, on a Zen 5.

| switch | µs a check | kept? |
| --- | --- | --- |
| prefetch nodes, connections and channels | -5.9 | as before |
| prefetch the open batches; the writes that a reply will acknowledge; the keys | -2.0; -1.6; -1.2 | as before |
| grow a timer's stack once, before its step | -2.1 | yes |
| prefetch the client while the kernel reads its socket | -1.7 | yes |
| prefetch the benchmark's own record of a batch | -2.4 | yes |
| eleven other changes to what is prefetched | -0.7 to +1.6 | no |
| no context for a consumer's calls; no read before each timer | 0.0; -0.6 | no |
| poll each 1 ms in place of 0.5; send each 1 ms | -6.8; -4.7 | No. Each adds up to 0.5 ms to a check. |
| one call for a millisecond's events, in place of one for eight; hand events over each 4 ms | -4.7; -2.3 | No. They change the load, and not the client. |

Profiles showed these, which were then removed:

| cost | µs a check, before and after |
| --- | --- |
| The benchmark kept a check's questions and answers, 6 KB, until its event was acknowledged. So each check began with cold ones. Filling, planning and decoding them | 5.3 to 7.7; 3.6 to 3.8 |
| Routine fetches of the map, in one profile of 320 clients. A process of the fleet has 80. | 4; none |
| A look-up in a map for each node. Routing and queueing a check | 7.7 to 9.5; 4.9 to 5.4 |

Three pairs of whole runs in turn took 149, 184 and 163 µs before, and 149, 135 and 135 after. Most of that difference is the machine's: against the kernel's time for sending, the gain is about 3%, and the rows add up to 8%.
Allocations fell from 17.8 to 16.2. The whole fleet at 50,000 on a Zen 3 showed no gain from the first of these changes, and took 191.

**A wrong guess.** The first try added most of those prefetches at once. The time in the prefetch instructions rose from 5 µs to 15, and the total did not fall. A core has only so many misses under way, so the
cost goes by the lines that it touches, whoever asks for them.

**Why it is flat.** A throwaway program followed pointers through 512 pages. A step took 4 ns, and 26 ns after a sleep of 150 µs, or 3 and 14 in huge pages. So on this virtual machine, a core that has slept has lost much of its caches, and a
load process sleeps every two or three checks. Mapping the program's code in huge pages gained 2% in two pairs of runs. It needs the file system's help, and was not built.
A third of the cost is the kernel's, for 5.4 packets each way.

## Collections

A check makes about 1.3 KB of garbage. Half is the results of its 6.7 events, which are the caller's to keep, and the rest is the caller's own strings and context. The process above keeps 35 MB alive, in about 115,000 objects,
and no kind of them has over a seventh.

With 16 MiB of extra room, it collected every 6 s. Marking took 35 ms, write barriers 15 to 25, and sweeping 7. They share the core with a load that takes two thirds of it, so the core was full for 130 to 200 ms,
and the run's p99 was 34 to 88 ms. Halving the heap would not bring that to 8. **So the load keeps its room,** now sized to last until Go's periodic collection after two minutes: 1.2 GB in the fleet, in place of 2 GiB.

The poller got only half of its usual time during a collection. Waking it by one of Go's timers too made no difference that two pairs of runs could show.

### Where the garbage comes from

The full fleet's worst seconds still seemed to be these collections, so a load process's heap was profiled. **Nothing was changed as a result.**
It was one run of 12 s on three busy cores, with 13 nodes, 80 clients and 2,000 checks a second. A check allocated 21 times, and 3.5 KB.
That overstates a process of the full fleet: this one also judged the answers, and its pools grew, since its p99 was 80 ms.

| source | bytes a check | what removing it would take |
| --- | --- | --- |
| the results of `RecordAsync` | 730 | They are the caller's to keep, so the API needs a way to lend a slice, as `Check.Into` does. |
| the load's one string of IDs and keys for each call | 520 | Overwriting strings that the client may still hold. A real caller allocates them too. |
| judging, in the first process only | about 500 | Reusing the judge's answers and lists. |
| contexts with a timeout, one for each blocking check | about 400 | A lighter workload, since a real handler makes one. |
| copies of bytes, as of each list of items | 230 | They are the caller's to keep, even when `Into` is reused. |
| `context.AfterFunc` for each call with a callback | 220 | One watch for all the calls that share a context. |
| the result of a check's event | 110 | It is the caller's to keep. |
| the generator's closure for each sleep | 25 | Keeping it in the sleeper. |

So with the same API and workload, a process that doesn't judge could shed about a ninth of these bytes. Go would still collect every two minutes, and a collection's
cost goes by what is alive. That was 37 MB beside the untouched room, and no line of code had allocated more than 3.3 MB of it.

## What did nothing, or was not built

- An IPv4 socket in place of one for both families: the profile has under 0.3 µs in the difference.
- One key for all of a client's channels would keep its tables in the cache, for about 4 µs. Its limit of 2^32 records would then be shared, and need rekeying. Prefetching the tables is enough.
- What is left is spread thin. The kernel takes about 40 µs to send and receive, and a consumer's batch holds only one or two updates for each shard, each with its own operation and reply.
