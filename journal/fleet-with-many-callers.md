# The fleet with many callers

**Decision.** In a cluster of over 12 nodes, writes wait longer to save packets: clients gather for 40 ms, a node has a round every 24 ms, and the acknowledgement of a check's event rides on the client's next answer.
No batch is relayed. Transfers of copies now [get the time that checks leave](bulk-work.md), in place of this page's budget of CPU time. [The fleet](earlier-figures.md#a-fleet) has the figures that these choices give. The first sections below are from before the waits were lengthened.

## The machines changed under us

On one day 24 two-core machines served their share of the service shape at a p99 of 3.5 ms, with an idle round trip of 1.2 to 1.8 ms. On the next, the same kind of cluster had an idle round trip of 2.2 to 4.4 ms,
and gave 7, 24 and 17 ms in three runs. Machines lost up to a third of their time to their hosts while they were less than half busy, and more of them did as a cluster grew.

An idle round trip before a run says little about that, so we timed a plain TCP echo to four nodes *during* each run. It shares the machines with the nodes, so it also shows the
queue that their packets cause. But when it is over 8 ms, no change to the way that a read is served can meet the bound, and only fewer packets can.

## Bulk on two cores

96 machines, 32 clients, the full load, 15 s each, in this order. The first release had 3 events of history, and the others 20.

| | check p50 | check p99 | bare p99 | acknowledgement p99 | a node's packets a second | its fsyncs |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 8.7 ms | 38 ms | 25 ms | 94 ms | 12,900 | 228 |
| without hedging | 8.5 ms | 39 ms | 23 ms | 88 ms | 13,000 | 241 |
| `Gather` at 25 ms, without hedging | 4.0 ms | 23 ms | 12 ms | 98 ms | 8,700 | 108 |
| `Gather` at 25 ms | 3.7 ms | 22 ms | 11 ms | 98 ms | 8,400 | 110 |
| [a stream no longer taken for blocked callers](flow.md#what-it-missed-a-stream-that-looked-blocked) | 6.7 ms | 30 ms | 21 ms | 80 ms | 11,600 | 108 |
| the first release | 3.5 ms | 18 ms | 12 ms | 109 ms | 6,900 | 61 |

We first blamed the hedges, and they made no difference. The fsyncs gave the real fault away. What is left is the trade that the first release made by itself: it lets writes wait until they can travel with reads,
and so sends 40% fewer packets. On these machines that gives it the better checks, and neither version holds either bound.

## The service shape

A client of 960 calls a given node 2.6 times a second, so none of its packets carries two things. Each of a check's four nodes gets a request, and sends an answer and later an acknowledgement. That is 7,500 packets a second for a node,
before TCP's own acknowledgements, the consumers' batches and the peers. We counted 15,700 with 32 consumers, and 18,100 with 64.

| nodes | load machines | check p50 | check p99 | bare p99 | what limited it |
| --- | --- | --- | --- | --- | --- |
| two cores, a third of the load | 32 | | 14 to 18 ms a second | 9 to 19 ms | the hosts |
| two cores, raised to the full load for 10 s | 32 | | 88 to 168 ms a second | 27 to 37 ms | the nodes' packets; it recovered in a second |
| two cores, the full load from a cold start | 32 | 37 ms | failed | 46 ms | the same, and it did not recover in 35 s |
| four cores | 32 | 7.7 ms | 38 ms | 11 ms | the load machines, at 42,000 packets a second |
| four cores | 64 | 4.4 ms | 32 ms | 15 ms | the hosts |

In the cold start 960 clients dial 96 nodes while the full load arrives. Some hot entities then had more pending events than a check counts, and their answers were flagged as incomplete, as they should be. The benchmark's
judge called those 228 answers wrong, since it knew of no other cause for that flag than a set's limit. It now counts such a check as failed, and still holds its value to the bounds.

We didn't find a way to send fewer packets within 50 ms. The acknowledgement could wait for the client's next check, which is 400 ms away. [A relay](flow.md#the-relay-which-lost) doesn't help, since the event must reach the primary with its check.

## Moving copies

Shrinking 24 nodes to 12 and growing back, at 5,000 checks a second in the service shape, took the p99 from 5 ms to between 38 and 90. A transfer may use half a core, and we guessed that its bytes were filling the tunnels.
So we held transfers to 12 MiB a second for each node ([the patch](../experiments/paced-transfers.patch)):

| | shrinking took | its worst second | growing took | its worst second |
| --- | --- | --- | --- | --- |
| paced by CPU time | 10 s | 66 ms | 5 s | 90 ms |
| and by bytes | 25 and 29 s | 35 and 60 ms | 17 s | 68 ms |
| that, without huge pages | 33 s | 40 ms | 21 s | 41 ms |

The bare round trip rose to 15 to 29 ms in the same seconds, so the whole machine was stalling. A trace showed a tenth of a node's time in faulting memory in. On these machines the first touch of 2 MiB takes 7.3 ms, where memory that was
just freed takes 0.8, because the host takes back whatever a guest leaves free. A new copy touches fresh memory for its entities, its file and its log. Pacing by bytes makes a move three times as long, which is that much longer
with a copy missing after a failure, and still misses the bound. We left it out.

An earlier try was worse. It shrank a cluster to 12 nodes that were already over their capacity, with a p99 of 20 to 30 ms before any move, and then grew it again. Events were shed during both changes, and 712 checks failed.
Moves don't yet give way to a node that is saturated.

## A thousand machines

With 400 clients and 600 nodes a connection carries one read and four updates a second. By count, the default `Gather` would have cost each one-core machine over 8,000 packets a second, so we ran with 500 ms, and expected 3,200 to 4,500. We counted
5,600 on the nodes and 6,100 on the clients, which is past what one core can take there. We had left out the pings, hedges and retries that a slow network sets off.

The warm-up, at a quarter of the load, showed the cost of a cold start too. 240,000 connections were opened, each through a new tunnel, and half of the checks of the first 20 s failed. In the last 15 s the median was 4.6 ms,
and 1% still failed. The run could be made only once. A second should warm up for minutes, and send the events from a few larger machines.

## Longer waits

On 96 four-core machines the three longer waits took a node from 17,700 packets a second to 10,500, and a check from about 1,000 µs to 575. We measured them only together.
The floor with 32 consumers that gather for 40 ms had 10,100 packets and a p50 of 3.8 ms. With relays and the shorter waits it had 10,400 and 3.5 ms. So at this size a relay would buy quicker acknowledgements, and few packets.
It is still the only cure that we know for `pods` and for a thousand nodes, and it is not built.

Lately's p50 was 1.5 times the floor's in its first run, which had 378 handovers, and 1.3 times in two later ones. We have not traced those handovers. Tunnels that delay one machine for a second may look like [a slow node](slow-nodes.md).

## A client that reaches nobody

With 96 nodes and 960 clients on one 32-core machine, a cold start at 5,000 checks a second never recovered. Each load process held 40 clients on two threads. We found three loops, each of which fed on the lack of CPU that it caused:

1. **Probes.** A client whose dials were slow had an outage for each of 384 shards, and looked at all of them every 2 ms, although its budget allowed 100 probes a second. That was 40 to 64% of the clients' CPU.
   It now sleeps until the budget has room. The share fell to 8 to 13%, and the run still collapsed. The simulator later showed that a new client could spend
   the whole reserve and most of a second's refill within one election, so probes now get half of each.
2. **Dials that gave up in the queue.** A node took longer than the dial's 3 s to reach a connection, found it closed, and the client queued again. A dial now waits 10 s for its handshake. With that and a rising load, 22,000 checks a second still kept the nodes accepting for a sixth of their time.
3. **Silent connections were replaced,** which cures a cut and only harms a slow node. We let the wait double each time, and dials then died away within 20 s of the start, at 8,000 checks a second and at 15,000.
   But in 5 of the simulator's 10,000 runs a client that was cut off twice then found its primary too late, so **we took that out again**. This loop is still open. A cure must tell a cut from a lack of CPU, perhaps by whether the peer's kernel acknowledged the bytes.

A limit of 32 dials at once for a process cut the failed calls at 15,000 from 28,000 to 8,000, in one run each. We left it out: it helps only a process with dozens of clients, and one frozen node could hold all its places.

That machine still could not show the target of 40,000. A packet cost its sender about 25 µs, and both versions kept at least 26 cores busy from the first seconds of a rising load:

| one run each, with the doubling wait | check p50 | p99 | failed | server CPU a check |
| --- | --- | --- | --- | --- |
| 8,000 checks a second, the release | 68 ms | failed | 8,808 | 3,007 µs |
| 8,000, this version | 1.9 ms | 164 ms | none | 1,765 µs |
| 15,000, the release | 168 ms | failed | 28,394 | 1,610 µs |
| 15,000, this version | 92 ms | failed | 28,440 | 1,301 µs |

At 8,000 a node sent 16 packets for each check, of which 4 were answers. Most of the rest acknowledge consumers' batches, whatever the load. On such a machine a relay is the next step.
