# Pacing copies by late answers

**Decision.** Bulk work starts at a floor, doubles its share of a core every half second, and halves it after each 10 ms in which an answer has spent over 4 ms on its node, beyond the round trip to a secondary ([bulkpace.go](../internal/flow/bulkpace.go)).
All of a node's transfers share one floor, a twentieth of a core for each two. That replaces the limit of 75% of the cores in [bulk work](bulk-work.md). A returning node still leads nothing until it has caught up, and is ready only once it leads again.

## The problem

On [the bad day](the-bad-day.md#where-the-bad-checks-go), the rows in which a node returns or gets copies had two thirds of all bad checks, though their floor is almost zero.

**Method.** A throwaway build logged each bad check, and each node's CPU time, bytes sent and long turns in every 100 ms. *The real size* is six nodes of two cores at 21,200 checks a second, on 32 cores of a Zen 3.
*Half the day* is three such nodes at 14,000 or 15,000, on an Intel Xeon (family 6, model 207) that other work shared. Both had 20 to 40 events of history. Each figure is of one run, unless it says otherwise.

At the real size, commit 5242fe46 had these bad checks in each second:

| | bad checks a second | the peers' CPU, of 200% |
| --- | --- | --- |
| no trouble | 15 to 75 | 135 to 140 |
| one node is away | 20 to 200 | 140 to 150 |
| it returns, or has a new disk | 2,000 to 7,000 | 150 to 170 |
| a zone returns, and its callers with it | 8,000 to 17,000 | 170 to 180 |
| that zone has caught up, and doesn't lead yet | 700 to 1,500 | 140 to 150 |

So the absence was cheap, and **a sixth of a core of bulk work multiplied the bad checks by thirty.** It yielded its core every 100 µs all the same. A node at three quarters of its cores has no such thing as spare time.

## What a sender spent

These are profiles of half the day, in milliseconds of CPU for each megabyte. The test network sends no segment over 1,500 bytes, so TCP costs more than with a real card.

| work | before | now | least that seems possible |
| --- | --- | --- | --- |
| sending a checkpoint: TCP | 2.3 | 2.3 | 2.3 |
| TLS, reading the file and checksums | 3 | 3 | 1.5 |
| a TLS handshake for each shard of 0.5 MB | 2 | 0 | 0 |
| writing a fresh checkpoint first, where the log since the last is over half its size | 4.5 | 4.5 | 1, from memory |
| sending the log, with one read for each entry | 7 | 7 | 4 |
| the receiver: loading a checkpoint; applying a log | 10 to 15; 45 | the same | |

A return after 15 s is about 26 MB for each of four senders, or a fifth of a core-second. **The work was never large. It came too fast:** each of up to four transfers, the checkpoint for them and the log had a tenth of a core as its floor.

**Wrong guesses.** Fsyncs stayed at 2 to 3 ms, and the routers' p99.9 under 2 ms. The long turns of the senders' loops were ordinary work that had piled up, and no lock.
We also expected the slow verdict to be the main cause. In three pairs of runs with that verdict switched off, no row changed beyond the noise, and the other three had one verdict in all, on a thawed node.

## The changes

| change | why | by itself |
| --- | --- | --- |
| Fetches keep their connection. | A handshake takes 1.5 to 2 ms and can't pause. | A fifth off a sender's CPU, by the profile. |
| Readers of checkpoints recycle their buffer. | Sending 33 MB made 17 MB of garbage, and a collection cost 300 to 1,000 checks. | That garbage is gone. |
| A peer that is catching up is asked last, also once it has been late. | Its short record of lateness had ranked it above a healthy peer with a longer one. | It had got 17 to 21% of the forwards, and now gets 0.2%. No change in bad checks could be told from the noise. |
| A node is ready once it leads its shards again, or after 5 s. | A rolling restart stopped the next node a second earlier, so four nodes bore the checks of six. That second was over half of the row. | Not measured alone. With all changes, the row had 99.88% good on half the day. |
| A client doesn't take a preferred primary for lost before that has its copy. | Each asked a joining node for the map by HTTP. | 540 such requests in one `growth` of half the day. |
| The pace. | | The next table. |

**The floor.** The share was fixed, and changed every 400 ms within one rebuild of half the day. The loops had their own cores by then. Two slices that held a collection are left out.

| share of a core, as the pace counts it | the sender's CPU, % | MB/s sent | bad checks, % |
| --- | --- | --- | --- |
| 0.004 | 130 | 0.6 | 0.08 to 0.13 |
| 0.015 | 135 | 3 | 0.1 |
| **0.05** | 142 | 11 | 0.25 |
| 0.15 | 157 | 30 | 1.0 |

A rebuild's bad checks are that rate times its length. For each megabyte they are 3.4 at 0.05, 5 at 0.015 and 5 at 0.15, since a node's absence has a cost of its own. The real CPU time is over twice what the pace counts, which leaves out wake-ups and the kernel's later work.

**The signal.** The share of answers that took over 5 ms on their node was about three times that of bad checks, at every load. The time in the socket followed as well, but a node that polls every 2 ms always has it.
At first it allowed for the usual wait for a confirmation, which is twice the peers' median round trip and 2 ms. That grows with the queues: with 11 to 19% of answers over 5 ms, transfers still had up to 0.18 of a core.
It now adds the least of the last seven round trips. The limit is the same for every timeout, since callers with a long one are promised 8 ms too. A node that answers nothing isn't paced, so a receiver works at full speed.

## Not built

| option | why not |
| --- | --- |
| The returning node takes each shard back as soon as that has caught up. | Applying a log costs the receiver 25 times what each sender spends on it. With checks it would have to be paced too, and the return would take 20 s in place of 3, by calculation. |
| Secondaries send the copies. | Each peer is the primary of half the shards that it shares, so the senders would be the same. |
| Send a snapshot from memory, with no file. | It would halve the cost of a small shard, whose log is as large as its state. With the default tail of a large one, one shard in eight needed a fresh file. |
| One threshold for a node's room, in place of 75, 80 and 85%. | They answer three questions: when to even nodes out, when a whole rebuild fits, and when one copy may still arrive. [Each was set by a failure](placing-by-bytes.md), and none cost a check. |

## Busy is not slow

Earlier, longer rebuilds had up to 253 handovers where 32 were needed: a sender was [found slow](slow-nodes.md), and gave its primaries to peers that were as busy. The pace takes the load off within 50 ms, and a verdict needs about 200.
A node can still be late from the shards of an absent one. So it now ignores the finding while it leads in another's place *and* uses over three quarters of its cores. A node that is stopped for a third of the time can't reach that, and one with slow cores and only its own shards still hands over.
Only the simulator has tested this, since no later run had such a verdict.

The probes, [the judgement of a node's work](judging-a-node-by-its-work.md) and the planner's heat stay apart. The first two already end in one slow period, and the third moves load between nodes that are well.
