# A failover under load

**Decision.** A read leaves its primary only if that node's silence stands out among the shard's copies. A client that waits for an election sends no probes while
replies bring it the news. A secondary that can't make a majority with one other copy refuses a quorum read at once.
The election itself [now takes about 30 ms](electing-at-once.md), and its winner sends the news to every client.

[Witnesses and pledges](who-is-dead.md) have since replaced the first two rules.

## Method

`lately bench --callers service --history 2`, for 5 to 12 s, with a temporary patch that counted each failure's message by time and logged the phases of each long turn.
The machine was shared, so times are leads and single runs varied widely. Packet counts were steady.

## Busy nodes were taken for silent

With `failover-freeze --check-timeout 10ms`, writes failed. We suspected the resending of writes. But most failed checks named the two healthy nodes as silent, also seconds after the frozen one had returned.
A node whose turn takes 5 ms is silent for half of that timeout. Each of its reads then also became a quorum read on the other two, whose turns grew too. Answering took most of each long turn, and writes were shed.

| 3 nodes of one core, 8,000 checks a second, one run each | checks failed | events failed | checks failing in the last second |
| --- | --- | --- | --- |
| leave after half of the timeout | 42,029 | 209,514 | 93% |
| **and only after twice the other copies' recent pauses** | 13,761 | 0 | 5% |

Two such nodes can't carry that load, so checks still fail while the third is away. The rule ends the feedback.

The retry budget could not do this: each of 200 clients has a reserve of 100. Going by the primary's own pauses was
[tried earlier](reads-through-a-failover.md#when-to-ask-the-others), and would keep reads on the one node that is unwell. The price of the rule is that a client whose other nodes have just paused may lose a check to a real freeze.

## Probes outnumbered checks

Each client probed both secondaries of each of the lost node's 65 shards, though any reply would have told it of a new primary. Now a reply from another copy stands in for all probes for 25 ms.
That holds only in an outage's first second, and only for a node that has sent news, which the last release's don't.

| 3 nodes of one core, runs of 5 s | probing | **waiting for news** |
| --- | --- | --- |
| kill at 4,000 a second: clients' packets for a check, over the whole run | 4.81 | 3.47 |
| freeze at 3,500 a second: the same, two runs | 4.75, 4.93 | 3.69, 3.83 |
| the worst second's checks that fail, at a timeout of 10 ms | 4.0%, 20% | 0.6%, 4.6% |
| the longest wait of a write | 628, 683 ms | 602, 608 ms |

We did not build news of a silent peer. Peers exchange frames about every 12 ms, so a node would learn of the silence later than a client with this timeout does.

## A kill is slow before the election

We expected the worst second of `failover` to come from the backlog after the election. Nearly all slow checks were instead quorum answers in the first 60 ms. Linux frees a killed process's
memory before it closes its sockets, and a check that saves after waits for that.

| killed process | until its socket closes |
| --- | --- |
| a script with 150 MB, in small and in huge pages | 14 and 3.5 ms |
| the same with 1,000 MB | 132 and 9 ms |
| a node with 134 MB, of which 25 in huge pages | 20 ms |

The pool has huge pages, and the Go heap doesn't. At 6,000 checks a second the worst second's p99 was 29 ms, and 13 ms with `--any-fresh`, which leaves after 10 ms of silence.
Advising huge pages for the heap put 109 of 133 MB in them and gave 25 ms in one noisy run, so it was not kept. The target of 8 ms is still missed.
