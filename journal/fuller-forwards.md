# Fuller Forwards, and what lateness cost

**Decision.** A busy primary lets its open batches gather for up to 0.4 ms. A frame ends at three datagrams. A batch that a majority holds goes to no other copy, and a busy node within one zone passes no answer.
A primary repeats a `Forward` at once if a later one is confirmed, and a client sends fewer repairs to a node that has a queue. [The manual](../docs/internals/pending.md) has the rules.

**In three zones that saves 5 to 7% of a check's CPU, for 0.15 ms at the median. The aim was to bring the tail from 46 µs to 11, and it is missed.**

Figures are from an Intel Xeon (family 6, model 207) whose host stole nothing, but whose other cores and disk were busy with other work. Variants [took turns](../experiments/switches-of-the-tail.patch) every 250 ms within a run.
A cell of CPU is the median of 11 to 30 turns. Only cells of one table compare. Shares of late checks mostly show which variant a stall fell on, so we give them only where they were steady.

## The problem

[The tail](the-tail.md) and its packets had added 40 µs to a check, on a Zen 4. A `Forward` left at every step, with under two batches. And a node that was late sent most answers twice, which made it later.

## Gathering

| three nodes in zones, 35,000 checks a second | µs a check | p50, ms | steps | frames | their datagrams |
| --- | --- | --- | --- | --- | --- |
| a62ed3f7 | 109 | 1.94 | 1.45 | 1.51 | 2.28 |
| batches are taken every 0.4 ms | 104 | 2.24 | 0.66 | 0.43 | 1.66 |
| and go to the peer that has waited longest, where two rank alike | 104 | 2.22 | 0.66 | 0.43 | 1.66 |

| **0.4 ms or twelve batches,** by itself | µs a check, without and with | p50, ms |
| --- | --- | --- |
| three nodes in zones, 36,000 a second | 126; 115 | 2.26; 2.27 |
| the same at 32,000, with a twentieth of each core stolen | 122; 117 | 2.21; 2.41 |
| three nodes on the loopback, 45,000 | 118; 106 | 0.69; 0.80 |

The count bounds the wait where the load is high, and a dozen batches have already shared most of a step's cost. A node gathers only above 10,000 batches a second, so an idle one has no timer, and a fleet's nodes are as they were.

**Wrong guess: a high rate of batches means that more will come.** One caller that waits for each check reaches that rate too, and [was held for over a millisecond](bugs/callers-that-wait-were-held-for-a-millisecond.md).
So a node that sleeps through over a fifth of its gathers stops for a second. It has slept if a gather took over 0.8 ms and has under twelve batches.

| three nodes on a crowded machine | gathers slept through | pauses |
| --- | --- | --- |
| the bad day in zones, 39,000 batches a second on each | 0.03 to 0.3% | none |
| the same at 18,000 | 0.2 to 0.8% | none |
| 3 or 8 callers that wait | one of the first few after each pause | one a second |
| 32 such callers | 4 to 7% on a node that still gathers | on one or two of the nodes |

We didn't build two other cures. Going by the node's CPU time would fail for callers that fill a core while nothing gathers. Taking the batches before the last loop sleeps would end most gathers of a node that is half idle.

**Four stories had failed with a prototype.** [Its switches](../experiments/first-switches-of-the-tail.patch) are kept.

| story | why |
| --- | --- |
| A short surge of a sale | The prototype took turns between two peers, which also gave passes to the node that the sale had filled. 9 of 12 seeds failed with that, and none of 6 without. It gained nothing, and was dropped. |
| A secondary that has missed a `Forward` | The test counted `Confirm`s as answers, and a batch now has several. It counts the answers, with the same bound. |
| The first retry | Its checks are 0.7 ms apart, and only the prototype took that for busy. |
| A flood's flags | It fails for 2 of 12 seeds without any of this. Its last line expects every shard's events to be saved once one shard's flag has ended. |

**A fifth showed a real danger.** We had argued that gathering is just a later step. But the step in which an entry fails must take that shard's batch before it logs a new schema, or the tail is logged again too late, and its entities are marked.
So batches gather only in a step whose groups are all steady, and a failed entry or a debt ends the wait.

## A batch for one secondary

In zones, a shard's answers go through both secondaries in turn. Each had to hold all earlier batches, so each was sent nearly every one. But a new primary saves the batches of all its voters, so it is enough that each batch has some majority.
The model checks that, and breaks a promise if any other batch is left out. The frames' bytes fell from 1,670 a check to 1,520, and their datagrams from 1.85 to 1.70. The gain in CPU is within the noise: +5, −2 and −5% in three runs, and 1% by the profile.
No format changes, and an earlier release's secondary can't tell.

## No passing within one zone

| three nodes on the loopback, µs a check | passed | not passed |
| --- | --- | --- |
| 45,000 a second, without gathering | 118 | 117 |
| with gathering | 106 | 102 |
| 52,000 a second, with gathering | 85 | 81 |
| 58,000 a second, as it was built | 87 | 85 |

It pays only with gathering, since otherwise every frame needs a bare `Confirm`. So a quiet node still passes, which also keeps that path under the tests of real processes.
Nodes that name no zone may be far apart, so their round trips count too. **We first went by heartbeats.** But even the quickest of a minute often took over 0.5 ms on the loopback, and nodes went on passing. The quickest `Confirm`s tell.

Not passing for a client in the primary's own zone was tried again: 99 µs against 98, and 0.12 ms more at the median.

## What a late node did

| cause | how we knew | change |
| --- | --- | --- |
| After a stall, a step's frame was over 18 KB, and took the connection. Later datagrams overtook it, so the secondary passed nothing of it, and had gaps. | In an overload, 0.16 to 0.27 batches a check were refused as overtaken. 96% had been overtaken by another frame of tails, and nearly all by over 0.3 ms. | A frame ends at three datagrams. A hot shard's passes are spread over several `Forward`s. |
| Each `Confirm` was a sample of the peer's time. A frame's are all alike, so the deviation fell to nothing, and the margin stayed at 1 ms. | By reading. | One sample for each round trip. A `Confirm` of a later `Forward` shows a loss without the timer, about 0.7 ms sooner. |
| A retry gave up every pass, even if its secondary then replied first. A client's repair had the primary copy an answer that was merely late. | Together they were half of the primary's own copies: 0.09 a check against 0.20, on six nodes. | It sends its copy only if another peer confirms first, or the repair comes after the `Confirm`. |

| for a check, without gathering | before | with those changes |
| --- | --- | --- |
| 36,000 a second: the primary's own copies; batches refused as overtaken | 0.130; 0.007 | 0.054; 0.001 |
| with a twentieth of each core stolen | 0.486; 0.032 | 0.161; 0.005 |
| its retries | 0.135 | 0.119 |

So **the retries hardly fell.** Under theft most are right: the other secondary does answer first.

**Wrong guess: the log's frames overtake the datagrams.** We had a step read the peers' socket first, and put `Forward`s ahead of all else. That changed nothing, as it hadn't [before](packets-of-a-check.md#tried-and-not-kept).

| also tried | result |
| --- | --- |
| Frames of one datagram | A third of the losses, but 2.0 frames a check in place of 0.8, and 7% more CPU under theft. |
| A primary waits 1 ms longer | Half the retries under theft, and a third fewer copies. No fewer checks were late. |
| A late peer is not asked last | No answer took the far secondary, where 0.011 a check had. The CPU was no less. |

Larger frames are lost more often, so we ran `bad-link` on three nodes, once each way. 0.16% of checks were late before, and 0.02% after. The first run also met a stall of the disk, so that shows only that nothing got worse.

## Repairs that fed a queue

A simulated node at 78% of its core is stopped for 5 ms. Each client with a request there sends a repair and a ping, and those more than doubled the node's packets. Now and then its queue stood for 60 ms, and it cut a big merchant's checks.

**Half of those repairs had been earned,** in a story without any loss. A repair earns three more if its reply brings something new. But the reply repeated acknowledgements that were waiting beside a sealed answer, or the stall had put the repair ahead of its request.

| ten stalls; the means of 16 seeds | repairs | pings | failed checks | seeds in which checks were cut |
| --- | --- | --- | --- | --- |
| before | 815 | 238 | 49 | 4 |
| **all three changes** | 588 | 188 | 9 | 0 |
| but a client doesn't go by a node's last late answer | 692 | 224 | 44 | 4 |
| but a reply that is overdue itself earns repairs | 661 | 199 | 4 | 0 |
| but a reply repeats the bytes that wait beside an answer | 639 | 190 | 33 | 3 |

A later small change drew the seeds anew, and then one of the 16 had cuts. So that story is still near its edge. Most of the remaining repairs leave during the stall, when no client can tell it from a loss.
The simulator charges 28 µs for a packet. Real clients sent 0.02 repairs a check, 0.04 in an overload, and up to 0.11 under theft.
**On real nodes under theft, these three changes gained nothing:** 0.069 repairs a check against 0.065, and 0.033% of checks late against 0.036%, in 71 turns each. Those stalls leave no queue. One that stands wasn't measured there.

## At the real size

Six nodes of two cores, at 62,500 checks a second, with no trouble:

| | µs a check | p50, ms | p99 | steps | frames | their datagrams | the primary's copies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without this page's changes | 119 | 1.98 | 4.11 | 1.40 | 2.18 | 2.72 | 0.076 |
| with them | 113 | 2.15 | 4.25 | 0.83 | 1.10 | 1.93 | 0.064 |

## What stands in the way

Of 100 µs on three nodes in zones, the tail now has about 21, and sending datagrams 10 more. Sealing and keeping answers take 5, taking batches and planning the step 5, receiving frames 7 and encoding and sending them on 3.
That profile is flat: none of those functions has 1 µs of its own. The log's rounds take about 3 µs beside their TCP, so we left them alone.
Each of a check's 2.4 to 3.1 requests still has an answer that is sealed twice and sent alone. Only a client that sends its whole check to one node would change that, which [was weighed before](packets-of-a-check.md#what-didnt-lower-the-cost).
