# A core for each loop

**Decision.** A node's loops stay equal. While two or more run, each is locked to a thread, and that thread is bound to its own share of the process's cores. A node of over two cores whose loops spend a third of
their turns off their cores leaves them unbound. The syncer no longer steps the host. A second loop starts only when the first has been busy for a millisecond.

## The problem

On [the bad day](the-bad-day.md#what-bad-checks-waited-behind), nine tenths of the bad checks came behind turns that were no work: a loop had lost its thread or its core. Nobody knew to whom.

## Method

[A tracer](../experiments/tracing-cores.patch) lays the kernel's `sched_switch` events beside Go's execution trace, by one clock. So it names the goroutine on each core, and the lock or thread for which a loop waits.
It also flips variants in all processes every 470 ms, and logs each check's wait. A *median p99* is the median over a variant's periods, which one stall of the machine doesn't move.

All runs have the bad day's network, TLS and timeout. *Half size* is three nodes of two cores on an Intel Xeon (family 6, model 207) that other work shared. *Real size* is six nodes of two cores on a quiet Zen 3.
Each table is one run unless it says otherwise, and a variant has 4 to 6 s of it. A bad period spills into the next, so the shares of bad checks are good only to a factor of two.

## Who took the core

These are the loops' waits of a millisecond or more, at half size. The first column is 23 s with a sale that overloaded the nodes, and the second 12 s at a steady load. The tracer's own thread is left out.

| a loop waited | before, 85% busy, ms | after all changes, 90% busy, from 0.7 ms on |
| --- | --- | --- |
| **behind the other loop, while the second core idled** | 735 | under 3 |
| behind the other loop otherwise | 194 | under 3 |
| for a thread, after it had slept on a lock | about 230 | about 20 |
| behind the syncer | 174 | 6 |
| behind checkpoints, sweeps, maintenance and links | 160 | 31 |
| behind the collector and its sweeper | 81 | no collection |
| for a thread, after Go had preempted it | 68 | 18 |
| behind status reports and scrapes | over 17 | about 55 |

**Wrong guess: Go's preemption is the cost.** It is only the occasion. Every 10 to 20 ms it hands a loop to another thread, as does each sleep on a lock, and the kernel must then place that thread. It often chose the busy core.
Our reading is that a halted virtual core counts as preempted, and so not as idle. The old rule, by which a loop moves when it finds another on its core, needs the loop to run first, and that took up to a tick of 4 ms.

The locks were mostly those of the datagram sockets, one of which was held across `sendmmsg`. They now spin first, or aren't waited for.

## One front loop

With a single loop, a check cost 203 µs where it cost 313 with two, at 10,600 checks a second and the same p99. Two loops wake for the same burst, and take three times as many turns. So we expected a better design in which
**one loop owns the sockets and the host, and helpers only apply,** unless nobody has caught up with the sockets for some time. We also tried **a loop for clients and the engine, and one for peers and the host.**
[Both](../experiments/one-front-loop.patch) lost. These are two runs at the real size:

| | at 21,200 checks a second: bad, % | median p99, ms | cores a node | at 31,000: bad, % | p50, ms | cores a node |
| --- | --- | --- | --- | --- | --- | --- |
| equal loops, unbound | 0.22 | 6.1 | 1.42 | 13.3 | 4.3 | 1.65 |
| **equal loops, bound** | 0.21 | 5.6 | 1.42 | 6.1 | 4.0 | 1.66 |
| a loop for clients, and one for peers | 0.44 | 7.1 | 1.32 | 18.6 | 5.7 | 1.57 |
| a front, helped after 0.3 ms, unbound | 1.09 | 8.2 | 1.15 | 13.6 | 5.3 | 1.42 |
| that, bound | 0.73 | 7.6 | 1.15 | 12.3 | 5.1 | 1.41 |
| that, with shorter turns and all other threads off the front's core | 0.70 | 7.3 | 1.15 | 8.4 | 4.8 | 1.42 |

The front saves 15 to 19% of the CPU, but applying is only a quarter of the work. So the front is a single server at 75% or more, and each check queues at two of them. With help only after 1 ms, it collapsed at 26,000 checks a second at half size.
**What two loops waste is time that would have been idle.** It shrinks as the load rises, since their batches grow.

## Binding

| real size, 30,000 checks a second | bad, % | median p99, ms | at 24,000: bad, % | median p99, ms |
| --- | --- | --- | --- | --- |
| **locked to a thread, and bound** | 0.84 | 7.8 | 0.09 | 5.6 |
| that, and it yields between turns every 4 ms, so that Go never preempts it | 0.73 | 7.3 | 0.07 | 5.5 |
| not locked: it binds whichever thread it finds itself on | 3.5 | 8.8 | 0.34 | 6.1 |
| that, with those yields | 4.2 | 8.8 | 1.09 | 6.1 |

A yield that wakes no other thread needs `runtime.goyield`, which is reachable only by `go:linkname`. It gains too little for that. [Earlier trials](what-a-check-waits-behind.md#what-didnt-help) had locked loops without binding them, or bound them
beside frequent collections. It takes both.

A lower priority for all other threads was ruled out by reading. A locked loop needs one of them to hand it back its processor after each preemption, they hold shards' locks, and a process without privileges can't raise them again.

**Shared cores.** The old objection was that a bound loop can't escape a neighbour. So the cores are dealt into as many lanes as loops run: two loops on 32 cores have 16 each. At half size:

| | before: bad, % | bound | bound unless contended |
| --- | --- | --- | --- |
| a program spins on one of each node's two cores; 12,000 checks a second | 5.5 | 0.09 | **0.10** |
| three nodes and four such programs share two cores; 2,500 | 32 | 22 | not run |
| three nodes share eight cores, and each takes them for its own; `bulk` on loopback at 66,000, 94% busy | 5.7 | 14.6 | **7.8** |

The first row was a surprise. Unbound, the loop on the free core keeps being moved behind the neighbour, we think. The last row is why a node compares the time in its turns with its CPU time.
The threads' waits in `/proc` would not do, since bulk work that yields adds to those just when binding matters most.

**Stolen time looks the same.** In a run with 4 cores stolen, the nodes unbound their loops, which then waited 1.6 s behind each other in 18 s. Two cores did better bound in both shared cases above, so such a node now never unbinds.
A larger one still does, and a test that tells stolen time from neighbours would mend that.

## Starting a second loop

A loop also used to unpark another whenever it had more than a slice to apply, and that one often parked again at once. [Chores now give way](chores-give-way.md), so the rule went. At half size and 9,000 checks a second,
the median p99 was 3.75 ms before and 3.1 after, on 0.89 and 0.87 cores a node. Waiting for 4 ms of work in place of 1 saved another tenth of the CPU, and cost 0.4 ms.
