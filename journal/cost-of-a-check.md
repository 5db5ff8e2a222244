# Where the time of a check goes

**Decision.** A node refuses the events of checks last, lists pending updates only when a check needs them, and keeps up to 128 MiB of garbage.
[Event loops](event-loops.md) have replaced its client loops and appliers. A quiet connection delays TCP's acknowledgements. A node that is behind or importing takes no hedge.
The rest of a check's cost is spread too thinly for any one change to matter. [Another page](targets-for-capacity.md) leads to the later work on it.

## The problem

The service shape cost 138 µs of server CPU a check at 30,000 checks a second, and ten times Valkey needs about 88. Nobody had profiled it.

## Method

The machine had no hardware counters, and its other 20 cores were saturated, so one binary's cost moved by a fifth between runs. For CPU we
ran two clusters **at once on the same six cores**, and compared their processes' CPU time. Those figures are too high, and their ratio is good
to about 2%. Packets were counted with `ss -ti`, in a network namespace for each cluster. Waits from that machine show only large effects.

## The profile

Three nodes on six cores, 40,000 checks a second, 110 µs a check, with the kernel's time:

| share | work |
| --- | --- |
| 29% | applying 46 updates, of which 3 points are fresh pages for IDs |
| 25% | the clients' sockets: about two reads and two writes a check |
| 14% | answering, of which 5 points are the overlay |
| 7% | the protocol |
| 6% | admitting writes |
| 8% | checkpoints and the log |

No function had more than 4%, and most of the largest were first touches of cold memory. A check meets 2.4 of three nodes, and each of 200 clients
sends a node a packet only every 6 ms, so there is nothing left to merge. **The target was not met.**

| change | server CPU, side by side |
| --- | --- |
| `recvfrom` and `sendto` for `read` and `write`, IDs fetched ahead for the overlay, and buffers used again | service −1%, twice |
| a small header for live batches in the applier | service −1%, pods −2%, bulk −2% twice |
| pending updates listed only when a check needs them | bulk −3%; service +2%, as was the unchanged client |
| not taken at first: a loop for each core, in place of one for two | service +5% and +8%, in turn, and no clear gain in the p99 |
| not taken at first: a node that is behind refuses halves of hedged reads | bulk −1% side by side, −2% and −4% in turn, and a fifth fewer hedges won |

At 30,000 checks a second in bulk, and before the third change, the first release cost 86 µs beside 98. The difference was the ledger and the rest of
applying (a quarter), pending updates and the hot list (a third), and a slower protocol step (a third). Hedges add about 3% near capacity.

## The bulk shape against the first release

On a quiet machine the first release held 90,000 checks a second in bulk, and this version only 60,000. We profiled both in turn at 60,000 to 80,000, with
100,000 accounts. Other work on the machine moved the waits by a factor of two, so the shares of the nodes' six cores say more than the waits do.

| work | first release | before | after | change |
| --- | --- | --- | --- | --- |
| holding halves of hedged reads | none | 2.9 to 4.6% | 0.5 to 1% | A node that is behind declines a half that would wait, and the client sends it none for a round. Only one such hedge in 20 had won. |
| the protocol's steps | 5.3 to 7.8% | 9.1 to 11.1% | 6.9 to 7.5% | The memory of a step's groups is fetched together. Nearly all of the cost was cache misses. |
| keeping pending updates | none | 1 to 1.7% | 0.3% | They point into the gatherer's buffers, and are no longer copied. |

A check now costs about what it did in the first release. After a warm-up of 11 or 12 s, three pairs at 72,000 to 75,000 a second gave 73, 75 and 71 µs against
77, 72 and 71. But the release had the shorter waits in nearly every pair, and in the last two its p99 was 8 ms against 17 and 10. **So the release's capacity is
not regained.** The service shape gained 9% and pods 3%, in one pair each. Beside a slowed node, hedges won as often as before.

Short runs have one more cause. With 512 MiB of room for garbage, a node spends its first ten seconds under load touching new pages. That took 2 to 4% of its
cores, and once 15%, where the first release had 0.2%. After 14 s it took none.

A half that waits also moves its secondary's entries ahead of live writes. Beside an import those entries are large, and the p99 of acknowledgements was 76 to 160 ms with
hedges, 68 and 72 without, and 47 to 54 in the first release. An importing node now declines such halves too, which gave 78 and 104. The rest is unexplained.

Checks that save first cost 18% more than in the first release, at 20,000 a second with the log in memory, and 1 to 6% more on a busy disk. An urgent round now
starts as soon as the last has ended, so a fast disk gets a quarter more fsyncs. Blocked callers gain from that rule, and it stays.

| tried, and not taken | result |
| --- | --- |
| no notices of fsyncs at all, to bound their cost | −3% when checks save first |
| fresh chunks faulted in beside the applier, not by it | acknowledgements' p99 of 54 and 50 ms against 59 and 52, within the noise |
| reads paced only once the appliers take the last core | the same CPU, and shorter waits in two pairs, within the noise; not tried with many clients |
| room for garbage that grows over a minute | better in one pair and worse in the other, and it brings more collections meanwhile |
| secondaries that always give way during an import | acknowledgements' p99 of 88 ms against 86 |

## Collections set the p99

We logged each check that waited over 8 ms beside each process's collections. At 25,000 checks a second, a collection in a load process delayed 200 to 700
checks, and those were more than half of all the slow ones. In pods they were four fifths. A check leaves 6 KB of garbage there, two thirds of it the client's,
and one process stands in for dozens of callers, so the benchmark now gives it more room. The client was not changed.

About half of the collections in a node delayed 100 to 250 checks too, and each node had one every 2 s. A node now allocates 36 MB a second where it did 49, since it keeps the
buffers of requests and pending updates. It also spaces collections by 8 s, for up to 512 MiB of garbage or a sixteenth of its budget. At that load it holds gigabytes of IDs anyway.
The machine was too busy to show the gain in the p99 itself.

## Three choices that a quiet machine reversed

The choices above were made by CPU time, on a machine too busy to show waits. We then ran the variants in turn on one that did nothing else, three times each, for 10 to 14 s.
Cells give the checks' p99 in milliseconds, and italics mark a run that failed events.

| variant | `bulk` | `service`, 32,000 | `pods`, 32,000 |
| --- | --- | --- | --- |
| 512 MiB of garbage; `bulk` at 86,000 | 8.7; *17*; 11 | 16; 9.2; 9.0 | |
| **128 MiB** | 7.7; 9.7; 12 | 12; 8.7; 6.5 | |
| 64 MiB | 8.5; 12; *98* | | |
| 128 MiB and **a loop for each core** | 6.5; 7.6; *23* | 9.0; 5.3; 5.1 | |
| the same on another machine; `bulk` at 92,000 | 8.7; 6.8; 7.2 | | 9.7; 9.5; 7.2 |
| the same with one loop | | | 10; 7.9; 8.1 |
| a loop for each core, and **6 threads for 2 cores** in place of 4 | 6.3; 5.6; 5.9 | | 7.0; 6.0; 7.3 |
| the same, with reads paced 2 ms apart in place of 1 | 7.7; 6.5; 6.9 | | |

The host stole 60 to 90 s in the third runs of the third and fourth rows. A second loop costs 3 to 9% more CPU with many clients, and still shortens the tail, since one loop was busy for most of its time.
With four threads, two loops and two appliers leave none to watch the network. More room for garbage gained nothing, and its fresh pages are touched just when the load rises.

At 88,000 checks a second in `bulk`, a run hedged over 100,000 reads and usually won fewer than 1,000. A node that is behind now declines every hedge, and gets none for 100 ms, which left about 15,000.
Pacing reads only at a lag of 24 ms, giving appliers the last core only at 60 ms, and a later sign of saturation each changed nothing that three runs could show.

## A peak that outlasted its cause

`lately bench --scenario peak --checks-per-s 7500 --peak-for 5s`, with one core for each node, offers 30,000 checks a second for 5 s, which is more than can be saved.
In the service shape the cluster stayed down after the peak. A refused event stays in its entity's overlay for 2 s, so refusing it saved nothing, and made each check
of that entity slower. In a peak of 40,000, reads over overlays took 42% of the nodes' CPU. With room for only 16 such events, which breaks the promise, that peak failed no check.

- Some refused event expired at nearly every read, and each expiry discarded the shard's overlays. They now expire together, up to 100 ms late.
- The events of checks now compete for a node's backlog only with each other. Batches, whose senders can wait, are refused first.
- A scan tells one entity's updates apart by hash, and a long overlay fetches its IDs in bursts.
- The client looked at every queued request on each tick, which took 58% of its CPU in the collapse. It now does so ten times a second.

| peak | before: checks failed in it; seconds after it until their p99 was under 50 ms | after |
| --- | --- | --- |
| 30,000 checks a second | 28%; 7 | in two runs, none and 0.1%; 0 and 2 |
| 28,000, on a busier machine, two runs | none and 13%; 3 and 5 | none and 7%; 1 and 3 |
| 40,000 | 53%; 9 | 19%; 4 |

Checks are never refused, so a peak that a node can't even answer still queues until they time out. Acknowledgements took 5 s or more to recover, while the refused events of checks were tried again.
An overlay that survives its shard's changes [did not help](save-after.md#an-overlay-that-survives-its-shards-changes).

## TCP's bare acknowledgements

On a fleet a connection is used a few times a second. Linux holds an acknowledgement back for 40 ms, but once it has done so in vain it sends the next ones at once.
A write after a pause now turns the delay back on, so that the next request may carry it. With 12 nodes, 200 clients and 1,200 checks a second:

| | clients' bare acknowledgements for each request packet | all packets a second |
| --- | --- | --- |
| pods | 0.81, then 0.58 | 77,400, then 72,300 |
| service | 0.72, then 0.63 | no change that one run shows |

The rest are owed: Linux acknowledges any two small segments in a row, such as an answer and the reply to its event.
