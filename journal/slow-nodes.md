# Slow nodes

**Decision.** Each node times one ping at a time to each peer, in the frames that checks wait for. A node whose pings most of its peers find late or lost far more often than other nodes' hands all its primaries over.
It takes them back after a probation that doubles with each relapse. The numbers are in [probes.go](../internal/replicaset/probes.go) and [slow.go](../internal/replicaset/slow.go).

## The problem

A node that is slow but alive keeps its leases, so no failover helps its shards. [Hedging](hedged-reads.md) went round it for most reads, but cost two
more requests for each, and did nothing for writes or for checks that save after.

A round trip can't tell which of its two ends is slow, and a fixed limit would condemn every node of a busy cluster. So each node compares its peers with one
another, and tells one that stands out. A node counts as slow only if most of its peers, and at least two, say so. One bad link then moves nothing, and neither
does a cluster that is slow everywhere. A slow node still votes, and still leads a shard that no other node can. Both designs below share that.

## The first design judged the shortest round trip

A peer stood out if seven heartbeats in a row were late. Five had moved primaries in 23 of 4,000 simulated onsets of heavy jitter, and seven in 1. Pings then had to [confirm it](bugs/healthy-nodes-are-taken-for-slow.md).

That finds a node which is always late, and real ones aren't:

| trouble | what happened |
| --- | --- |
| A spinner shares one node's core | The kernel gives the two programs turns of a few milliseconds, so the shortest round trip stays short. A second judgement was added, from `/proc/stat`. |
| A node is stopped for a third of the time | No handover in 10 s, and 83% good checks. The kernel's accounts show an idle core. |
| A node loses 10% of what it receives | 87% good checks, and nothing in the status. |
| Hosts steal time from 96 machines | No move was false. But in 229 of 256 stretches of 10 s with over 40% stolen, the node still led. |

## What to measure

| signal | verdict |
| --- | --- |
| The wait of a node's own reads | By reasoning: it is also long on the first node of a cluster that fills up, and it ends when the primaries leave, whether or not the cause has. |
| The time for which its threads wait for a core | Measured: 85 to 90% of a core beside the spinner, but 25 to 43% without, since a node's own threads wait for one another. |
| `/proc/stat`, less its own time | It sees only other programs. Deleted. |
| The wait for each `Confirm` | A primary stops asking a secondary that was late once, so the evidence ends after the first stall. |
| Pings to all peers, all the time | By reckoning, over 5,000 packets a second for a fleet's node, which has 2,500 reads. |
| **A ping in a frame that leaves anyway, and in its own frame only after a sign of lateness** | It costs a few bytes every 3 ms, meets what checks meet, and goes on after the primaries have left. |

With one probe under way, a stall of any length is one sample, and so is a lost packet. Each counts for at most 10 ms, and a peer needs over 20 ms among its last 64 probes, beyond four times its peers' figure.
A trace of a small bad day showed how far apart the cases are. These are a second's probes to one node, of about 1,150, on an Intel Xeon (family 6, model 207) with one core for each of six nodes:

| | over 4.5 ms | over 10 ms |
| --- | --- | --- |
| no trouble, with 0.1% loss | 0 to 9 | 0 or 1, and once 9 |
| a sale or a bot | 0 to 31 | 0 to 10 |
| a stuttering machine | 71 to 124 | 67 to 88 |
| a bad link | 125 to 157 | 99 to 137 |

A node also knows when its own step is late. It counts that against every peer alike, which raises the bar where all cores are crowded. Without it, three nodes with equal CPU quotas trade primaries in the simulator, whenever two pause together. That was so when the rule was added. With the later rules, seven seeds no longer show it, and a unit test holds the rule.
Six nodes and their load on three cores, which other programs used too, had no handover in 40 s, though the p99.9 of checks was 18 ms.

## What went wrong on the way

- **One late probe had a node probe all its peers.** At a rate of lateness of 0.3% that never ended, and the simulator counted over 20,000 frames a second. Now the first has only that peer probed, and probes in their own frames have a budget.
- **A stalled node pinged its peers, so that they would probe it in their replies.** Such a probe leaves just when the node is known to be awake, and so misses the stalls. In the simulator the verdict took up to 850 ms. The node now asks in its heartbeat, and it took at most 340.
- **The limit came from heartbeats' round trips alone.** A drifting clock can make those zero, and a healthy peer then stayed slow for good.
- **One garbage collection counted as three stalls,** since a node with one core answers every probe late for 40 ms. A late probe now counts for at most a quarter of the time since the last.
- **A second late node kept the shards that it shared with the first,** to spare the third copy's node. But the first was often well again, and only on probation. A stuttering node then led for 3.6 s, which cost 4,600 checks. Heartbeats now say how many more shards their sender would take.
- **A slow secondary ranked ahead of a healthy one that had just been late once.** So answers went on meeting its stalls.

## Bounds on what one node collects

A node takes shards from late ones until it leads twice its share. Apart from that, the planner moves ordinary shards away from a hot one, and had once left 132 of 192 on one node. It now stops at half as many again as the share.
It also moved one to five primaries in most quiet runs, for a big merchant's shard that added 3% to its node. A shard is now hot only if it adds a quarter.

A hot shard may fill the link of whichever node leads it. So a node that becomes late just after a takeover keeps its shards, for up to a minute. That excuse doesn't hold for one whose own steps come late while it has CPU to spare, since no shard causes that.

## The clients had to learn faster

At first the p99 stayed high for many seconds after such a handover, because each client paid the slow node's round trip once for each of its shards. Nodes now tell each client of new primaries ahead of its next reply.

A node that joins or returns had the opposite trouble. All clients dialed it when it got its first primary, and checks waited 300 ms behind their handshakes.
Clients now dial it beforehand, each at another moment of the second.

## Measured

These are single runs of a small bad day on that processor, which other work shared: six nodes of one core, 8,000 checks a second, and troubles of 10 s. The later runs also have
[early elections](electing-at-once.md) and other changes of the same release, so only the middle column shows this change by itself. Each cell is the share of good checks.

| trouble | 0f202fb8 | with probes alone | at the end |
| --- | --- | --- | --- |
| slow machine | 82.7% | 96.8% | 99.87%, and 98.4% with 1.4 cores stolen and the ranking fault below |
| bad link | 87.5% | 94.5% | 99.95% |

What probes alone left was the same node as a secondary. In the run with 98.4%, the last trouble's victim was still on probation, and primaries ranked it and the stuttering node alike. They now go by the recent delay. Only the simulator has tested that.

In the simulator, 40 stuttering nodes led nothing after 90 to 211 ms, and 40 with a bad link after 117 to 492 ms. One traced real node was slow about 200 ms after its first stall began, and had passed its shards 20 to 45 ms later.

**What stands in the way of less.** Each stall before the verdict costs about 100 checks at that rate, and the verdict takes three or four. With fewer, two garbage collections would do. A node with a stall of over 12 ms
is often deposed by an election first, which costs only that stall.

On nodes of two cores at 21,200 checks a second, an earlier state of this design had 28 to 84 handovers in a row without trouble. That was before the rule about collections and the planner's quarter. The small day has had none since, but the larger one wasn't run again.

On fifteen machines whose hosts stole a tenth of their time, [a keener judge gained nothing](fifteen-robbed-machines.md#would-a-keener-judge-help), even one that read the stolen time from the kernel.
On 96 with a fifth stolen, the minute's excuse after a takeover [kept the worst nodes leading](where-the-time-goes.md#why-robbed-nodes-kept-leading).
Since a node that stalls has no excuse, [such nodes count as slow](where-the-time-goes.md#do-robbed-nodes-still-lead) for 97% of the time, and not 57%.
