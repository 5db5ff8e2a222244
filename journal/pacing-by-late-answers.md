# Pacing copies by late answers

**Decision.** Bulk work starts at a floor, doubles its share of a core every half second, and halves it after each 10 ms in which an answer has spent over 4 ms on its node, beyond the round trip to a secondary ([bulkpace.go](../internal/flow/bulkpace.go)).
All of a node's transfers share one floor, a twentieth of a core for each two. That replaces the limit of 75% of the cores in [bulk work](bulk-work.md). A returning node catches up on [its own shards](own-shards-first.md) first, with [a higher floor](returns-shard-by-shard.md), and is ready only once it has all its copies and leads again.

## The problem

On [the bad day](the-bad-day.md#before-pacing-and-bound-loops), the rows in which a node returns or gets copies had two thirds of all bad checks, though their floor is almost zero.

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
| A client doesn't take a preferred primary for lost before that has its copy. | Each asked a joining node for the map by HTTP. | One `growth` of half the day had 540 such requests before. They weren't counted again. |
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

## At the real size

The later commit also has [loops with their own cores](a-core-for-each-loop.md), rare collections and cheaper checks, so **not all of the gain is this design's.** The columns ran on different machines, and each cell is one run.
Absences had half their length, except in the first column's `kill`. Its `new-disk` had 40 events of history, and the others 20. Rows are now also longer by their hand-back. The first column's second figures had the slow verdict switched off.

| bad checks (seconds; cores stolen) | 5242fe46 | 7164b5e0 | that, with a floor of 0.02 |
| --- | --- | --- | --- |
| `new-disk` | 61,100 (8; 1.0); 28,900 (7; 0.09) | **3,700** (11; 0.04) | 5,700 (24; 0.4) |
| `kill` | 12,800 (21; 0.1); 24,100 (21; 0.4) | **3,100** (15; 0.05) | 7,700 (22; 0.8) |
| `rolling-restart` | 7,200 (9; 0.09); 4,100 (7; 0.04) | **1,600** (8; 0.3) | 12,600 (9; 0.8) |
| `lost-zone` | 31,500 (14; 0.03); 38,700 (17; 0.03) | **40,700** (18; 0.25) | 15,700 (32; 0.16) |

That is 98.4, 99.0, 99.1 and 89% good, so **every row misses 99.9%.** A slightly earlier commit had 96.4% in `lost-zone`, 96.8 in `rolling-restart`, 97.8 in `kill` and 94.4 in `new-disk`, the last two with 0.4 cores stolen. So single runs differ by a factor of three.
`freeze`, `cut` and `growth` weren't run at this size. Half the day had 99.7% in `growth`, and 97.5 and 99.7% in `freeze` at 18,000 checks a second, before and after the last change of the signal.

### What stands in the way

[A later page](own-shards-first.md) shortens the first two, and tries other floors at the real size.

- **A zone's callers return before its nodes can lead.** Four nodes then have half as many primaries again, at the full load, and even the floor tips them over. The lower floor had fewer bad checks there and more elsewhere, in runs with more stolen time. That can't settle it, so the floor stays.
- **Shards are fetched twice.** `new-disk` fetched 168 checkpoints for 96 copies. An offered checkpoint ages while it waits for its turn, until the log behind it is over half the shard's size, and a fresh one is written and sent.
  For a sender the log is cheaper until it is as large as the shard. That threshold, for copies that no commit waits for, should save about a third of the work. It wasn't tried.
- **A failover costs 400 to 700 checks,** half of them flagged answers of the stand-in. A row of 21 s may have 445 in all.
- **The busiest sender has short bursts of 20 to 100 ms** while it sends at its floor. They weren't traced.
- **A thaw ends every client's pending handshake at once,** since each asks a lost node for its map. With 66 clients in one process that cost up to 1,100 checks on half the day.

## A secondary that lacks everything

Writes should resume within 10 s, also if they wait for a secondary that has to load 5 GB. Loading takes about 9 core-seconds for each gigabyte, four fifths of it in the engine, and four fetches at a time can't use more than four cores.
Those that commits wait for now number one and a half for each core, and at most one for twelve copies.

    lately bench --scenario all-state-lagging --accounts 70000000 --history 1 --checks-per-s 3000 --warmup 2s --ramp 1s --duration 25s --server-cpus 8-31 --client-cpus 0-7

On the Zen 3, with three nodes of eight cores and about 4.3 GiB each, checks failed for 17 s with four fetches, and **for 13 s with twelve, which misses the target.** Those are single runs, which didn't wait for the nodes to pack their memory. Events failed in both.

### Where that time goes

[A traced build](../experiments/tracing-a-load.patch) of 58aef5b7 ran [the manual's command](../docs/scenarios.md#a-hot-card-a-long-log-and-the-windows-edge) on the Xeon, under `perf`. The secondary and its peer shared 11 cores, and their files were in memory.
Each column is one run, with the same seed. The first had those cores to itself, while other cores of the machine were crowded. The second ran on others, which it shared with some other work.

| | 58aef5b7 | loading through a cache |
| --- | --- | --- |
| the secondary's state at the end, GB | 4.7 | 4.8 |
| checkpoints and log that it received, GB | 3.2 and 0.8 | 3.1 and 0.9 |
| **its last fetch ended after, s** | **19.7** | **9.9** |
| the longest wait of a write, s | over its timeout of 15 | 10.09 |
| failed checks; failed events | 42,000; 334,000 | 18,000; none |
| the secondary's CPU, core-seconds | 112 | 65 |
| *of that, loading checkpoints* | 63 | 29 |
| *of the loading, allocating blocks* | 30 | under 5 |
| *applying the logs behind the checkpoints* | 16 | 18 |
| *the rest: its loops poll, take the log, and retry held reads* | 33 | 18 |

The shares are those of the first 17 and 9 s. A run with 1.1 GB and no patch took 3.8 s and 24 core-seconds, so the time is linear in the state.

**The limit is a lock.** A loader takes each record's block from the node's pool, under the lock of its size class, and most records have one of a few sizes. Sixteen fetches were open throughout, for 311 s in all, and ran for 63 of those.
So more fetches or cores would gain little. Appliers already borrow a cache that takes eight blocks at a time, and loaders now do the same, in a few lines.
That came after the commit of the release's other figures. We took it all the same, since those 10 s are a promise.

**Wrong guess: the sender writes fresh checkpoints one at a time.** It wrote at most three, and reading its log back took it 1.5 s in all. Fetches waited for their first byte for under 1% of their time. But its loops used three cores on the checks and writes that waited.

**The floor.** Loading and applying take 47 core-seconds with the patch, which is 5.9 s on eight cores, or 8.1 s with the rest. A fifth of that work is the search of the index of keys, which a loader doesn't prefetch.
The 4 GB also need 3.2 s on a link of 10 Gbit/s, and 4 s on a disk that writes 1 GB/s. Neither was in these runs. So 10 s is within reach for 5 GB, but not for much more.

A constant time needs a secondary that acknowledges entries before it has the state. Those entries would be of use only together with another node's state, so losing the primary meanwhile would stop a shard that today recovers once the third copy is back. That needs new rules for elections and recoveries, which [came later](an-annex-for-new-entries.md).

## Not built

| option | why not |
| --- | --- |
| The returning node takes each shard back as soon as that has caught up. It [now does](own-shards-first.md) once all of its own have. | Applying a log costs the receiver 25 times what each sender spends on it. With checks it would have to be paced too, and the return would take 20 s in place of 3, by calculation. |
| Secondaries send the copies. | Each peer is the primary of half the shards that it shares, so the senders would be the same. |
| Send a snapshot from memory, with no file. | It would halve the cost of a small shard, whose log is as large as its state. With the default tail of a large one, one shard in eight needed a fresh file. |
| One threshold for a node's room, in place of 75, 80 and 85%. | They answer three questions: when to even nodes out, when a whole rebuild fits, and when one copy may still arrive. [Each was set by a failure](placing-by-bytes.md), and none cost a check. |

## Busy is not slow

Earlier, longer rebuilds had up to 253 handovers where 32 were needed: a sender was [found slow](slow-nodes.md), and gave its primaries to peers that were as busy. The pace takes the load off within 50 ms, and a verdict needs about 200.
A node can still be late from the shards of an absent one. So it now ignores the finding while it leads in another's place *and* uses over three quarters of its cores. A node that is stopped for a third of the time can't reach that, and one with slow cores and only its own shards still hands over.
Only the simulator has tested this, since no later run had such a verdict.

The probes, [the judgement of a node's work](judging-a-node-by-its-work.md) and the planner's heat stay apart. The first two already end in one slow period, and the third moves load between nodes that are well.
