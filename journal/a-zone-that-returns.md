# A zone that fails, and returns

**Decision.** A client keeps its channel to a silent node, and dials only on evidence that the node lives. It pings, inquires and resends later after each false alarm.
A node that was silent gets its shards back after 2.5 to 4.5 s. Leases and elections keep their rules.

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

## Four voters

A shard in the middle of a move had no stand-in, since two copies are no majority of four. A tail exchange now collects replies until a majority ends at the same entry.

**The model refuted our first design,** which committed the earlier of two replies' ends. The simulator's scripts had passed. A write that the primary and one old voter have committed is missing if the new voter's reply is the shorter (`quorum-same-end`).
The model holds for a move (0.7 million states), and among four voters with a crash, a delay (1.2) and a lost disk (6.2). Only one of its copies gathers replies, since with all four the lost disk passed 10 GB unfinished.

Such a shard still gets no pledge, since the primary could remove the one copy that had pledged. So its checks wait through the election itself.
