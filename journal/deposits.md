# A secondary keeps each pending event

[The tail](the-tail.md) has since replaced this design.

**Decision.** Beside each query that brings an update, a client sends the update to one of the shard's secondaries, and waits for both replies. A copy has the primary save or mark any such *deposit*, and any hint, that is unsaved after 35 s.

## The problem

`pending` meant that a sender and a primary knew an event. Every zone has senders and primaries, so each loss of a zone lost some. A tester killed a gateway with its primary: the roll call timed out, and 19 attempts passed a limit of 10, all trusted.
A paused sender, or one whose token was revoked behind a cut, did the same. And a primary forgot the refused events that it had counted, if only their sender died.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Mark the shard when a roll call times out | Nobody knows the entities, so one lost zone would make a third of all shards incomplete for the longest `keep`. |
| Wait for the commit | That is `save: first`. |
| Wait for it only if the primary is in the client's zone | Clients don't know their zones, and four checks in five have such a primary. |
| The primary forwards the update at once, and then answers | It would help old clients too, but adds a round trip between zones to each answer, for as many packets. |
| The check's other primaries keep each other's updates | Few extra packets. But any node might then hold a shard's events, so a new primary would need word from the whole fleet, and a holder couldn't see what is saved. |
| A deposit with both secondaries, as CURP does | No slow node could delay a check, but it triples the packets. |
| **A deposit with the secondary that has lately replied first** | It doubles a check's operations, in parallel. |

## The rules

- A holder drops a deposit once its own copy has the event's ID. In a healthy cluster that is all that ever happens, so no message ends a deposit.
- The primary logs overdue updates, if it would admit them, and then a mark for all of them. A shard marks none that it has saved, so one entry covers a full memory, a newer schema and an event that has become too late.
- Two voters knew each pending event. So once all voters but one report that they have nothing left from earlier epochs, and have lost nothing since the shard was last settled, the log has them all. A lost zone then flags for 40 s, where it took over 6 minutes.
- A primary that is still in doubt after 6 s asks for the deposits of earlier epochs, and [saves them early](bugs/a-second-crash-marks-shards.md).
- A holder that was away for 9 minutes drops the deposits of senders. The shard has forgotten those IDs, and would mark events that it has saved. [What it has counted itself](bugs/old-deposits-are-dropped-unmarked.md) is marked if the sender has vanished.

This is not the transfer that [was removed](one-operation.md). No handover waits for it, no answer counts a deposit, and a live sender is always first.

## Wrong guesses

- We first meant a secondary to hand over its deposits at each election. They would then have overtaken checks that were waiting for that election, and those with `exclude_event` would have found their own events saved.
- Replies to deposits earned retries, like any reply. While memory was full, a second's 2,000 payments then took 3,185 other requests in place of 2,728.
- A node that had just been elected refused deposits as `unavailable`. Clients took that for a primary without a lease, avoided it for 50 ms, and checks of 10 ms failed.
- A deposit's reply often brings the report of a silent primary, just ahead of that primary's answer. Reads then left a primary that only its peers had lost, and tail exchanges rose from about 25 to over 100. A read now leaves on a report only after two round trips.
- Choosing the holder by its speed alone cost packets. In a simulated surge on three nodes, answers fell to 85-97% of the capacity, from 110-120%. A deposit now prefers a node that the same step sends to anyway, which gives 102-116%.

## What it costs

A check that saves after has twice the operations. With one entity it takes four packets in place of two, and with more, most deposits share a packet. It waits for the slower of two replies. A node keeps up to 32 MiB of deposits.

These are from `lately bench --callers service --history 1 --duration 8s`, with deposits switched off in the client and on, on four cores of a busy machine. No answer was wrong. Capacity was not measured, and a large fleet will share fewer packets.

| | without | with |
| --- | --- | --- |
| 3 nodes, 5,000 checks a second, two runs: the servers' µs a check | 375, 365 | 422, 388 |
| their packets a check | 3.9 | 4.2 |
| the median check, in ms | 1.44, 1.06 | 2.30, 1.47 |
| 15 nodes, 1,000 checks a second, one run: the servers' packets a check | 12.3 | 13.9 |

## A save that ends before its check

A check now waits for its deposits, so its event's save often ends first. The race detector then caught the check writing a field of the save while another goroutine was finishing that.
The check now leaves an ended save alone. The transport's tests under the detector showed it.

## What the fixes cost together

The fifth release and f2cccd0e, which has deposits and the other fixes up to then, ran in turn on a quiet machine with 32 cores of a Zen 3:

    lately bench --callers service --nodes 3 --history 10 --checks-per-s 20000 --duration 20s --server-cpus 0-5 --count-system-calls=false

| three runs each | de77b3aa | f2cccd0e |
| --- | --- | --- |
| p50, ms | 0.82, 0.62, 0.66 | 0.72, 0.77, 0.70 |
| p99, ms | 10.50, 1.86, 1.92 | 2.88, 3.71, 2.82 |
| servers' CPU for a check, µs | 238, 212, 217 | 228, 233, 224 |
| servers' packets for a check | 2.8 | 3.1 |
| servers' allocations for a check | 1.5 to 1.8 | 4.1 |

No answer was wrong or incomplete. The host took more CPU from the old release's first run than from any other. Neither the capacity nor a fleet was measured.

A second set ran in the same way with 2ab10e45, which also has [the caller's clock](bugs/a-frozen-clock-answers-stale.md), [kept answers](kept-answers.md) and [the marks beyond one failure](beyond-one-failure.md). No answer was wrong or incomplete.

| three runs each | de77b3aa | 2ab10e45 |
| --- | --- | --- |
| p99, ms | 5.63, 1.57, 1.70 | 2.11, 2.62, 3.07 |
| servers' CPU for a check, µs | 231, 198, 205 | 216, 223, 231 |

Then 96 nodes ran, with `lately bench --fleet --history 0.5 --checks-per-s 30000 --duration 20s`, and again with `--scenario failover --check-timeout 10ms`. The host took up to a third of the cores, and the results follow that more than the code.
So they show only that no answer was wrong, and that a check costs more. They don't show whether a fleet recovers from a kill.

| three runs each | de77b3aa | d4d43f03 |
| --- | --- | --- |
| cores that the host stole | 11.3, 3.2, 2.6 | 5.5, 8.7, 0.2 |
| p99, ms | 1,704, 9.0, 11.3 | 287, over 1% failed, 6.0 |
| failed checks | 2,943, 0, 0 | 0, 13,551, 0 |
| of those, as `hot_key` | 382, 0, 0 | 0, 12,018, 0 |
| servers' CPU for a check, µs | 466, 417, 397 | 516, 493, 429 |
| with a kill and 10 ms: failed calls | 778,147, 21,311, 1,658 | 301,162, 677,566, 7,744 |

The run without a kill was repeated on a quieter host, after [the fix for false hot keys](bugs/a-busy-merchant-stays-hot-while-nodes-stall.md) and with [watermarks](bugs/a-machine-goes-back-with-its-memory.md). No check failed, and no answer was wrong or incomplete.

| three runs each | de77b3aa | 319d986d |
| --- | --- | --- |
| cores that the host stole | 0.9, 0.2, 0.9 | 0.0, 0.1, 0.3 |
| p50, ms | 2.88, 2.69, 2.75 | 3.07, 3.14, 3.14 |
| p99, ms | 6.91, 4.48, 5.38 | 5.12, 6.40, 6.27 |
| servers' CPU for a check, µs | 407, 372, 378 | 413, 424, 425 |
| callers' CPU for a check, µs | 232, 225, 227 | 267, 271, 271 |
| servers' packets for a check | 7.9 to 8.0 | 10.9 |
| thousands of events imported a second | 675, 828, 677 | 550, 550, 599 |

On three nodes, with the first command above, 5fba76a1 has all of the fixes but one that concerns only a recovery. No check failed, and no answer was wrong or incomplete.

| three runs each | de77b3aa | 5fba76a1 |
| --- | --- | --- |
| p50, ms | 0.66, 0.54, 0.51 | 0.75, 0.69, 0.61 |
| p99, ms | 7.04, 1.66, 1.44 | 3.46, 2.50, 2.18 |
| servers' CPU for a check, µs | 221, 196, 188 | 235, 226, 214 |
| imported events a second, in millions | 1.26, 1.44, 1.35 | 1.11, 1.11, 1.26 |

The kill on 96 nodes ran again at 98cb0899, where 30,000 checks a second with 10 ms left the machine no room. Four of the six runs failed over 80% of their checks before the kill, two of each commit.
Three of those four lost about four cores to the host. The fourth, at 98cb0899, lost 0.2, so the fixes' cost may be enough to tip that load over. In the other two runs, writes resumed after 1.8 s, and 1,211 checks failed at de77b3aa, against 14,881.

With `--checks-per-s 20000` and the default timeout, the fleet came through the kill in every run. No call failed, and no answer was wrong or incomplete. The slowest checks are slower than in the fifth release, which wasn't traced.

| three runs each | de77b3aa | d9378ee3 |
| --- | --- | --- |
| cores that the host stole | 3.1, 1.5, 0.1 | 1.8, 0.1, 0.1 |
| p99, ms | 8.2, 6.0, 4.4 | 8.2, 6.0, 6.1 |
| p99.9, ms | 22, 15, 15 | 66, 66, 63 |
| writes resumed after, s | 1.77, 1.73, 1.76 | 1.75, 1.74, 1.75 |
| servers' CPU for a check, µs | 562, 512, 483 | 596, 556, 560 |
