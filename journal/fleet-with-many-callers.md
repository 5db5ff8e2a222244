# The fleet with many callers

**Decision.** The waits of a write stay fixed, so that acknowledgements keep their bound wherever the machines have CPU to spare. Where packets are too dear for that, the operator
lengthens `Config.Gather`. Transfers of copies are paced by CPU time, and not by bytes. [The fleet](../docs/fleet.md) has the figures that these choices give.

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
