# Where the time of a check goes

**Decision.** A node refuses the events of checks last, lists pending updates only when a check needs them, and collects its garbage
every 8 seconds. A quiet connection delays TCP's acknowledgements. The rest of a check's cost is spread too thinly for any one change to matter.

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
| not taken: a loop for each core, in place of one for two | service +5% and +8%, in turn, and no clear gain in the p99 |
| not taken: a node that is behind refuses halves of hedged reads | bulk −1% side by side, −2% and −4% in turn, and a fifth fewer hedges won |

At 30,000 checks a second in bulk, and before the third change, the first release cost 86 µs beside 98. The difference was the ledger and the rest of
applying (a quarter), pending updates and the hot list (a third), and a slower protocol step (a third). Hedges add about 3% near capacity.

## Collections set the p99

We logged each check that waited over 8 ms beside each process's collections. At 25,000 checks a second, a collection in a load process delayed 200 to 700
checks, and those were more than half of all the slow ones. In pods they were four fifths. A check leaves 6 KB of garbage there, two thirds of it the client's,
and one process stands in for dozens of callers, so the benchmark now gives it more room. The client was not changed.

About half of the collections in a node delayed 100 to 250 checks too, and each node had one every 2 s. A node now allocates 36 MB a second where it did 49, since it keeps the
buffers of requests and pending updates. It also spaces collections by 8 s, for up to 512 MiB of garbage or a sixteenth of its budget. At that load it holds gigabytes of IDs anyway.
The machine was too busy to show the gain in the p99 itself.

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
An overlay that survives its shard's changes would help further. It would have to know every change to its entity, and was only reasoned about.

## TCP's bare acknowledgements

On a fleet a connection is used a few times a second. Linux holds an acknowledgement back for 40 ms, but once it has done so in vain it sends the next ones at once.
A write after a pause now turns the delay back on, so that the next request may carry it. With 12 nodes, 200 clients and 1,200 checks a second:

| | clients' bare acknowledgements for each request packet | all packets a second |
| --- | --- | --- |
| pods | 0.81, then 0.58 | 77,400, then 72,300 |
| service | 0.72, then 0.63 | no change that one run shows |

The rest are owed: Linux acknowledges any two small segments in a row, such as an answer and the reply to its event.
