# A zone that fails, and returns

**Decision.** A client keeps its channel to a silent node, and dials only on evidence that the node lives. A node that was silent gets its shards back after 2.5 to 4.5 s.
The client's timers now [follow measured reply times](repairing-a-lost-packet.md#suspicion), in place of this page's count of false alarms, and an election [no longer waits for the lease](electing-at-once.md).

## The problem

When 32 of 96 nodes on one machine were frozen, 12% of the checks with a timeout of 50 ms failed for 2 s. When they returned, nearly all failed for 5 s, beside 39,000 dials.

## The dials

Each of 960 clients replaced each silent channel after 1.25 s, gave the new one 1.2 s of hellos, and then dialed. A frozen process's kernel accepts, so all those handshakes waited for the return.
The clients then opened 30,000 new channels to leave TCP again. A killed node was dialed by every client each second, and listens for TCP before it listens for datagrams.

| option | verdict |
| --- | --- |
| Dial unless a witness reports the node | Only weighed. The reports end just when the returning nodes are slowest. |
| Drop the channel, and try a new one each second | Only weighed. A return would cost 30,000 key exchanges on each side, where a node that kept its memory needs none. |
| **Keep it dormant until another copy still names the node as primary, a second after it fell silent** | A dead node leads nothing by then. In the simulator a zone that is frozen, cut off or killed costs no dial, and only the killed one costs new channels. |

The price: if a firewall begins to *reject* a node's datagrams, the client takes the node for dead for about a second, where it used to dial at once. Its checks get flagged answers from the stand-in meanwhile.

What went wrong on the way:

- A dormant channel first probed every 3.2 s. Random seeds found calls that waited for it after the faults had ended. Now an operation that needs the node probes too.
- A channel that had its cookie went dormant with it. A client takes only one cookie, so that channel could never open after the node's restart.
- Old reads now arrive when a cut heals. An idle node took them to have waited since its last poll, saw a standing queue, and had clients hold checks back. It now knows a request that the network held up.

## Slowness that fed on itself

With the dials gone, a return still overloaded 15 nodes on two cores. Datagrams rose from 17,000 to 47,000 a second, and in one second without any fault to 120,000 from 26,000.
We first blamed false reports, since every client that hears one pings. But few clients hear a short one. The cause was each late read's own ping, pong, inquiry and confirmations.

| packets for a simulated check, which usually takes 3.0 | replies take half of a 20 ms timeout |
| --- | --- |
| with no confirmation of messages that have no reply | 6.4 |
| and a quarter more patience after each false alarm, up to four times | 3.2 |

A budget for inquiries was only weighed. A client whose budget is always empty would find no dead node in time, while one that waits a little longer still does.

Two smaller costs went too, and were not measured by themselves. The failure detector looked at each reported node about 35 times in its first second. And each client sent it three more datagrams, which a frozen node had to answer as it woke.

## Catching up on shared cores

With all that, 96 nodes on one machine made under 50 dials in the second of the return, and were normal 2 s later. But 42% of that second's checks still failed, and the nodes' cores went from 43 to 88% busy.
Each survivor paces its catching up by its own loops' time, so 64 of them sent 4 s of log at once. A node that waits for its cores now sends logs at twice the speed at which they were written, so catching up takes as long as the outage did.
In one pair of runs with 15 nodes on two cores, reading logs back took 21 ms of the return's first quarter second in place of 78, and no check failed in place of 455. That machine was busy, and in two other pairs the failures were 0 against 8, and 62 against 0.

A copy that is still being sent old entries is now handed no primary. One that lacked under 256 KiB used to count as caught up, and checks would have waited for the rest.

## A cut that arrives machine by machine

On 96 separate machines, with the dormant channels, a zone's cut failed 2,812 checks in 2 s at 60,000 a second, and its return 1,196. The cut had reached the machines over 0.9 s.
So clients lost nodes that the witnesses still heard, and waited four times their 10 ms for those: too long for a timeout of 50 ms.

| eight seeds of the simulator | failed checks |
| --- | --- |
| round trips of 0.4 ms | 0 or 1, which hid the fault |
| round trips of 3 ms | 13 to 38 |
| the same, waiting 20 ms unless recent alarms were false | 0 or 1 |

The simulator didn't show the return's failures. The later handing back rests on that run alone: shards went back within a second, to nodes that some clients couldn't reach yet.

## Checks that cost more once they fail

With a timeout of 10 ms and 35,000 checks a second, a fleet whose machine lost about two cores to other tenants sometimes never recovered from a kill.
Only an inquiry counted as a false alarm, and a check that has timed out makes none. Its read still cost a ping and a pong, since four times the patience ends with the timeout.
We tried counting pings too, and putting them off for up to 125 ms. A simulated check whose replies are 25 ms late then takes 3.3 packets in place of 6.1. An answered one takes 3.0.

Witnesses also reported peers that were only slow, and each client that heard it sent a ping. So we had a witness wait longer after each false verdict.
**Neither change was kept.** With both, 4 of 2,000 seeds made too little progress, and the test of a zone's uneven cut failed. The seeds [had another cause](failed-work.md#the-seeds-that-stalled).

`lately bench --fleet --history 0.2 --warmup 8s --duration 14s --scenario failover --check-timeout 10ms --checks-per-s 35000`, on a Zen 3, in turn, with counters in the clients:

| two runs each | before | with both changes |
| --- | --- | --- |
| failed checks | 5,555 and 3,552 | 1,403 and 1,616 |
| pings to reported nodes | about 12,000 and 5,000 | about 1,600 and 2,900 |
| failed in the return's second | 2.9 and 0.6% | 1.2 and 1.5% |
| worst second's p99 while the node was away | 9 ms, and over 1% failed | 4 and 6 ms |
| cores lost to other tenants | 0.1 and 0.4 | 0 and 0.1 |

**The earlier code had the busier machine, and none of the four runs collapsed.** So these runs don't prove the collapse gone, and the witnesses' change was not measured by itself.
At the return one core was 94% busy for 2 s, while the others had at most 70. That is probably the restarted node's, which it shares with live ones.

## A cold start

A new client asked one more node for the map every 100 ms, and each try is a TLS handshake. With a patch that was not kept, it waits 400 ms once two nodes have accepted a connection and not answered, and 900 ms after three. Machines that don't accept are passed as fast as before.

With 960 clients and 15 nodes on four cores, a cold start took 14,000 dials, and every check of its 6 s failed. With the patch it took 3,900, and none failed after 2 s (one run each).
The later runs here also had the changes that were dropped. One of 96 nodes at 50,000 checks a second was normal after 5 s, with 1,900 dials. 5,060 checks came too late, and 1,686 events were refused as overloaded.
We had blamed the channels' key exchanges, but they took only 8% of the clients' CPU in the first 3 s, and 6% of the nodes'.

## What is left of a zone's failure

At 22,000 checks a second, the fault's second now fails about 2,000 checks, and the return's 57 to 115. Nearly all were answered, but too late, while the clients' cores were 82% busy and the nodes' 55%.
In that second the clients got 65,000 roll calls, and sent 72,000 inquiries about elections, 32,000 events and 28,000 pings to reported nodes, beside 87,000 reads. Their packets peak in the 200 ms after the elections.

We tried spreading out the events that had waited on the dead node's connection, like the parked ones. It failed 1,987 checks in that second, against 2,148 in a run without it, and was dropped.

## Four voters

A shard in the middle of a move had no stand-in, since two copies are no majority of four. A tail exchange now collects replies until a majority ends at the same entry.

**The model refuted our first design,** which committed the earlier of two replies' ends. The simulator's scripts had passed. A write that the primary and one old voter have committed is missing if the new voter's reply is the shorter (`quorum-same-end`).
The model holds for a move (0.7 million states), and among four voters with a crash, a delay (1.2) and a lost disk (6.2). Only one of its copies gathers replies, since with all four the lost disk passed 10 GB unfinished.

Such a shard still gets no pledge, since the primary could remove the one copy that had pledged. So its checks wait through the election itself.

## The back-off of handshakes, tried and withdrawn

That patch's part for a cold start was put into the code by itself: a caller waited 400 and then 900 ms before it asked a further node, while earlier ones had accepted its connection and stayed silent.
An independent tester then paused the first four of a new gateway's addresses, as a stalled machine would. The fifth was due after 2.3 s, which is past a dial's 2 s, and each dial began again at the first. So the gateway never connected, where it had taken 0.9 s.
The change was taken out. A back-off has to leave time for the remaining addresses, or to begin at a random one. [A later one does](failed-work.md#a-cold-start).
