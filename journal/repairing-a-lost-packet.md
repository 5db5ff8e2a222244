# Repairing a lost packet

**Decision.** Every Go client sends its checks in channels of datagrams, at every size of cluster. A channel whose reply is overdue, by its node's measured reply times, repeats its last datagram.
The failure detector suspects a node only once such repairs have gone unanswered. [The manual](../docs/internals/datagrams.md#repairs) has the rules.

## The problem

One timer both repaired a loss and suspected a node. It was the ping, after a quarter of the caller's timeout. These figures are from throwaway prototypes at a680ff8b:

| | timeout | result |
| --- | --- | --- |
| 15 nodes, 0.1% of packets lost | 2 s | the p99 went from 1.8 to 68 ms. With a ping after 2.5 ms it was 3.3, for 7% more CPU. |
| | 50 ms | 13 ms |
| 3 nodes and 200 clients, which kept to TCP, 0.1% lost | 2 s | a p99.9 of 80 ms |
| 96 busy nodes, no loss | 10 ms | 0.71 pings and inquiries a check, and 32% failed. With no suspicion before 12 ms, 5.5% failed. |

So the timer was too slow for patient callers, and too eager for the others: 2.5 ms is less than a busy node's median.

## What a repair is

| option | verdict |
| --- | --- |
| An earlier ping | It takes a new request, a reply and an inquiry at a witness, and it starts the suspicion that we wanted to put off. |
| The channel's own resend, sooner | It narrows both windows to one datagram. A bulk client would pay for each pause of a node. |
| **The last datagram again, as TCP's tail loss probe (RFC 8985)** | Chosen. It narrows nothing unless it uncovers a gap. The node's reply repeats its own last bytes, so the client needn't know which way the loss went. |
| Send every request twice | It needs no timer. Packets are a third of a node's work, so only weighed. |
| The node acknowledges each request at once | It finds a lost request a millisecond sooner, for half as many packets again. Only weighed. |

## Needless repairs

**Wrong guess: a needless repair is nearly free.** The first version waited two deviations, sent three repairs a millisecond apart, had each confirmed, and allowed one for every two replies.
That is harmless on a node with spare time. But when a full node falls behind for a moment, every waiting client repairs at once, and the node never catches up.

These are single seeds of the simulator, with three nodes of one core, 50 clients, no loss and a timeout of 10 ms. They offer 120% of the capacity, which such nodes can just answer for a while. The figures are four quarters of a second in a row.

| | answered, % of the capacity | repairs in the worst quarter, for about 5,000 requests |
| --- | --- | --- |
| no repairs | 126, 121, 117, 123 | |
| the first version | 118, 115, 107, 97 | 568 |
| four deviations less 1 ms, with each sample capped at the overdue time | 118, 87, 81, 92 | 1,245 |
| capped at twice the margin; one repair for 16 replies, saving up 12; no reply to a first repair unless something may be missing | 119, 98, 119, 118 | 945 |
| and saving up 8 | 118, 117, 122, 108 | 365 |

The third row shows that the estimate's speed matters more than its factor: a queue grows within a few samples of each client. No estimate is fast enough, so the budget has to be small.
But a node that loses a tenth of its packets needs more than that. So the node says whether a repair brought it new bytes, and the client sees whether the reply did. Only such proof buys repairs in quick succession, and the savings are now four.
The proof also gives Karn's rule for free: a reply that needed a repair is no sample.

A socket that overflows loses real packets, and so earns repairs. Its node's replies are then slow, and the margin with them. A node that answers nothing earns nothing.

## One transport

Small clusters had kept to TCP unless a client sent 100 small packets a second, and gateways always had. The kernel repairs a lone lost segment after 200 ms, and a program can't ask for less.
So channels at every size were needed, and they delete the switching by traffic. An earlier measurement had few large callers pay 6% for them.

| three nodes of one core, two `bulk` clients, 15,000 checks a second for 4 s, one run each | nodes' µs a check | clients' | nodes' packets a check |
| --- | --- | --- | --- |
| TCP, at 0f202fb8 | 148.7 | 130.5 | 4.95 |
| channels | 152.7 | 131.6 | 4.24 |

That is within the spread between runs, on an Intel Xeon (family 6, model 207) that had other work. Large batches of a small cluster stay on TCP.

## Suspicion

A read now causes a ping only after one and a half times its overdue time, by when a repair has gone unanswered. We first took three times. A client that alone was cut off from a primary 3 ms away then had no time left for the stand-in:
25 to 72 of 21,000 simulated checks of 50 ms failed while a zone was cut off, against at most 4. That replaces a counter of false alarms, which had stretched all of a client's waits by a quarter after each needless inquiry.

Each node's own estimate was not enough. A fleet's client hears from a node twice a second, and so learns too slowly that all nodes have become slow. So the client also keeps one estimate for all nodes, and takes the longer.

| simulated: packets for a check on 24 nodes, which take 3.0 when they are prompt | replies 10 ms late, timeout 20 ms | 400 ms late, timeout 2 s |
| --- | --- | --- |
| each node's estimate, and the false alarms | 3.42 | 3.90 |
| only each node's estimate | 3.69 | not run |
| **also that of all nodes** | 3.02 | 3.18 |
| and the ping at one and a half times, not three | 3.07 | 3.26 |

## The result

These ran the bad day's row `none` on six nodes of one core, with 6,000 checks a second for 8 s, once each, on the Xeon above. The new build also has the other changes of its time, such as answers that a secondary passes on, which explain its lower median.

| build | timeout | loss | p50, ms | p99 | p99.9 | good, % | cores stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0f202fb8 | 2 s | 0.1% | 2.9 | 5.5 | 80 | 99.386 | 0.01 |
| new | 2 s | none | 2.1 | 6.3 | 86 | 99.263 | 0.60 |
| | 2 s | 0.1% | 2.1 | 5.5 | 23 | 99.353 | 0.23 |
| | 2 s | 1% | 2.1 | 5.5 | 7.2 | 99.955 | 0.07 |
| | 50 ms | 0.1% | 2.0 | 4.2 | 5.5 | 100.000 | 0.39 |
| | 10 ms | 0.1% | 1.9 | 4.1 | 5.5 | 99.993 | 0.06 |

The run without loss was the worst, so the machine's stalls outweigh loss, and probably explain the next row too. In quiet seconds of other runs, an answer took 1.9 ms at the median, and one that needed a repair 4.6.
Between 1 and 2% of requests drew a repair, where 0.3% needed one. No fleet was measured with real processes.
