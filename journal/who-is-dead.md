# Who is dead, and who answers then

**Decision.** A client that misses a reply asks a witness, which pings the suspect and tells all its clients. The planned successor then answers, after asking the other secondary where its log ends, until it is primary.
Writes wait in the client, with one timer for each node. [Electing at once](electing-at-once.md) has replaced this page's pledges and its wait for the lease, and a client now [repairs a lost packet](repairing-a-lost-packet.md) before it asks a witness.

## The problem

With a timeout of 10 ms, a killed node failed 17 to 33% of the next two seconds' checks on three nodes of one core, and 2 to 4% with two cores each. A study with throwaway patches found these causes, beside [uneven successors](placement.md#successors) and [fetches of the map](dial-budget.md).

- Each of 200 clients found the silence by itself, and lost half of a check's timeout to that. If another node had lately paused, it waited twice as long, and lost the whole check.
- Every client scouted for every shard's new primary. With that and the fetches of the map removed, a kill failed 1,395 checks in place of 5,187.
- Each quorum read needed a tail exchange between the two nodes that could least afford one.
- No copy answered during the election, since an exchange needs a log that ends in the present epoch.

## Who decides

| option | verdict |
| --- | --- |
| A shorter timer in each client | On the prototype, 2,176 to 5,715 checks failed in place of 400 to 1,000. Busy survivors were taken for silent. |
| Frames between peers every millisecond | Only weighed. 96 idle nodes would send 400,000 packets a second or more. |
| Send the late read itself to the stand-in, to be answered if the primary proves silent | Only weighed. It saves a round trip, but each false alarm then costs a whole query. |
| **A small inquiry, a ping on demand, and news for all** | An idle cluster pays nothing. A witness pings a peer at most once a millisecond, however many clients ask. |

A report moves only reads, so it needs no majority. A witness may itself be the node that is cut off, so a client pings the reported node, and believes any reply from it.
A witness that is late for its own deadline looks at its sockets once more. An overloaded node is therefore slow to invite more reads.

The price: a client that alone is cut off from a primary gets no report, and now waits 40 ms where it waited 5. And nodes of version 4 answer no ping, so every client waits that long until an upgrade has ended.

## Who answers

| option | verdict |
| --- | --- |
| Elect after 30 ms of silence, and hold the acknowledgements until the old lease ends | The prototype, without that hold, failed 130 checks in place of 2,084. But the old primary would still answer without writes that the new one shows, and the hold must pass through further elections and restarts. Each stall of 30 ms would also cost an election, its flags and a handover back. Not built. |
| A tail exchange that works across epochs | Only weighed. It covers the election, but each read still costs packets. |
| **A pledge** | For 100 ms, the other secondary's acknowledgements count only for the stand-in. Every commit then needs the stand-in's log, so it has every acknowledged write whenever it has applied that log. |

A pledge names no epoch, so it lasts through the election. After a false alarm, the primary commits with the stand-in and waits for nobody. The price is that a copy's acknowledgements don't count in its first 100 ms, since it may have pledged before a restart.
The tail exchange stays. It commits what the primary left behind, and answers in the 20 ms before the pledge, and when the other secondary still hears the primary.

The model has ten rules for pledges, each with its story. **It corrected our first design**, in which a renewal always kept the pledge's first index. A stand-in that had become primary could commit an entry through its two secondaries, crash before its own fsync, renew the pledge and answer without that entry (`renewal-is-for-one-process`).

In the simulator, 40 clients make 3,000 checks a second with a timeout of 10 ms, and the election's fsyncs take 8 ms each. None fails, whether the node is killed, frozen, cut off or loses power (`TestNoCheckOfACrowdNoticesAFailedNode`). About 500 reads go to stand-ins, and take 33 to 40 tail exchanges.

One seed of 25 at first failed a check. The stand-in's poll came just before the other secondary's lease grant had run out, so that copy won, and it held no pledge. A copy that has pledged now stands 120 ms later, and 40 seeds pass.

The model holds with three epochs and two pledges (22 million states). With one pledge, it holds beside a crash (6), a lost disk (44), a delayed message (38), leases and handovers (18), a move (16) and two voters (11). Two pledges beside a crash passed 14 GB unfinished.

## Writes

A write used to leave a silent node after 250 ms, and was sent to it again once it spoke. In a fleet that was slow everywhere, that doubled the backlog, and the queues of its shards took a sixth of the clients' CPU.
A write now stays on its connection until a successor is named, or the connection is replaced.

All clients hear of an election's end within a millisecond. Their half second of writes then failed checks for 40 to 60 ms: 84 of the 88 that a freeze failed in one run at 7,000 checks a second.
A client now sends a large backlog over 320 ms, and the events of checks at a random moment of that time. The next run failed 16. The longest wait of a write grew from 0.6 to 0.9 s.

## Handing back

A check that saves after took no answer from either side of a handover, so it waited for the log to drain and for three fsyncs. Each copy held it for half of its remaining time, and then refused it.
The copy now gives its flagged answer at that moment, and a node that is well starts one handover every 10 ms in place of 16.

With fsyncs of 8 ms, 10 of 500 simulated returns still failed a check. The old primary's redirect had overtaken its Release, so the successor sent the client back. Having the client disbelieve the successor changed nothing, since it then avoided that node as a primary that refuses.
The old primary now keeps such a check until it hears of the next epoch, and none of the 500 fails.

## A stall of the whole machine

When all 96 nodes of one machine were frozen for 2 s, each woke to find its timeouts passed. That took 240 elections and as many handovers.
A node whose own timer is over 100 ms late now adds that pause to its timeouts, for 300 ms. Leases still run out, and are renewed at once by urgent heartbeats. In the simulator, stalls of up to a minute start no election.

## On real nodes

Percent of the checks that failed in the 2 s after the fault, with a timeout of 10 ms, on a quiet Zen 3. No answer was wrong. The loads were not set as a share of a measured capacity.

| | 0da54a9e, one run | two runs now |
| --- | --- | --- |
| 3 nodes of one core, 7,000 a second, killed | 10.3 | 0.13, 0.26 |
| the same, frozen | 20.6 | 0.25, 1.16 |
| 3 nodes of two cores, 12,000 a second, killed | 3.5 | 0.01, 0.01 |

One of 96 nodes was killed at 35,000 checks a second. No more failed than without a fault, and the p99 of those two seconds stayed within 5.3 ms. A later second of the outage had 9.2 ms.

What each change gains by itself was measured only on a busy machine, in single runs at 7,000 a second, where seconds with no fault failed up to 400 checks. A freeze failed 705 and 1,502 with planned successors alone, 88 and 300 with witnesses, 392 with pledges, and 9 and 16 with paced writes.
So those runs don't show the pledges' gain. The simulator's counts above do.

What is left of a freeze is mostly 40 ms just after the election. A profile of that moment has no one cause: applying 27%, answering 35%, the host's steps 19%. Indexing the [claims](claims.md) for resent batches took 5 to 9%. Scanning them at first instead gained nothing in five pairs of runs, and was dropped.
A witness tells waiting clients of a successor 24 at a time. That rests on reasoning, for a fleet's 960 clients.

A zone of 15 nodes was frozen once, and failed no check with a timeout of 50 ms. A zone of 96 [did badly](earlier-figures.md#on-one-machine), most of all as it returned.

Later runs of 12 s on the quiet machine, at 366b557d, gave these percentages of failed checks in their worst second:

| case | two runs |
| --- | --- |
| 6 nodes of one core, 9,000 a second (48% busy), killed | 0.63, 1.28 |
| 3 nodes of two cores, 12,000 a second, frozen | 0.46, 0.20 |
| 3 nodes of one core, 7,000 a second, one core taken by another program | 0.64, 0.51 |
