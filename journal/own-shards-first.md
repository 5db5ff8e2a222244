# Own shards first

**Decision.** A returning node catches up first on the third of its copies that it should lead, and takes those shards back while the rest is still behind, [now one by one](returns-shard-by-shard.md). A follower is also offered no checkpoint that it would have to replace at once.
[At the real size](#at-the-real-size), a node with a new disk leads again after about 3 s in place of 8 to 14. On a quiet machine that row had 1,300 to 2,000 bad checks, against 3,100 and 5,500. **It still misses 99.9%,** and its last copy typically comes after 12 s in place of 7.

## The problem

The worst rows of [the bad day](the-bad-day.md) are those in which a node returns. Until *all* its copies had caught up, and for a second more, its peers led up to half as many shards again, and also sent it logs and checkpoints.
[Pacing](pacing-by-late-answers.md) made that time longer, since busy peers send at their floor.

**Method.** Half the day had three nodes of two cores and 192 shards, 100,000 accounts with 20 events of history, and absences of a third of their length. The processor was an Intel Xeon (family 6, model 207) that other work shared.
A throwaway build of 42859be9 switched each change on and off, and logged each bad check and each node's CPU time. Each figure is of one run. **The machine's speed varied:** with no trouble, a check cost the nodes between 145 and 255 µs.
So times and counts are surer than bad checks.

## What the peers do

This is a profile of `kill` at 15,000 checks a second, with twice the accounts and half the absence, on a crowded machine. It is the mean of both peers over 4 s, in percent of a core.

| | the node is away | it catches up |
| --- | --- | --- |
| event loops | 139 | 148 |
| *of that, timer interrupts and the packets that they send* | 2.3 | 6.0 |
| *of that, flushing the groups* | 3.0 | 5.1 |
| sending checkpoints | 0 | 4.9 |
| reading and sending logs | 0.4 | 4.4 |
| Go's scheduler, for the goroutines that pause | 1.2 | 4.2 |
| writing checkpoints | 2.2 | 2.4 |
| all | 146 | 167 |

**Wrong guess: one piece of work makes the long turns.** There are five small ones, and the pace counts under half of them. The peers' loops also send each round to two secondaries again, which no pace can slow.
What is left to shorten is the time for which they lead the other node's shards.

## The change

- A peer sends the log, and writes the checkpoint, of a shard that it leads in another's place before any other. The returning node fetches its own shards first.
- A heartbeat gets one flag: the sender's own copies all follow a primary closely. That can't be true of a node that doesn't know yet what it has missed, so it needs no second to settle.
- The waits for clients to reconnect stay, and so does the old rule, for older nodes and for all handovers but a return's.

The node leads nothing until all its own shards are there, because its first check subjects its loading to the pace. That was the objection to giving shards back one by one.

| `lost-zone` at 18,000 checks a second | it leads all its shards after, s | bad checks since the return | good in the row, % |
| --- | --- | --- | --- |
| before | 5.6; 5.1 | 2,758; 1,043 | 98.6; 99.2 |
| **own shards first** | 3.4; 3.4 | 348; 425 | 99.6; 99.5 |
| that, and it confirms answers as soon as it is back | 3.9 | 301 | 99.5 |
| before, with TCP Reno on the nodes | 4.7 | 1,730 | 98.9 |
| own shards first, with Reno | 4.0 | 407 | 99.5 |

The routers stalled in the first run, and bare packets had only 99.68% good there. Of the bad checks since the return, 160 to 340 in every run came in the 50 ms in which the zone's callers began, and sent late.
The failure itself cost another 280 to 410, so **the row still misses 99.9%.** One more run with the change, in which replayed entries were also bulk work, had 16,700. Other tests crowded the machine then, and it had 5,700 before the return.

| other rows: before, and with the change | it leads all its shards after, s | bad checks since the return |
| --- | --- | --- |
| `kill` at 17,500, four in one run, of which the first and third had the change | 6.6, 10.0; 4.0, 3.2 | 10,200, 19,000; 600, 11,400 |
| the profile's `kill`, on the crowded machine | 7.2; 3.8 | 12,800; 17,200 |
| `new-disk` at 12,000 | 3.1; 3.6 | 28; 294 |

Later troubles of one run are worse, since the state has grown. The last two rows show no gain: the crowded machine had 500 to 1,200 bad checks in each second anyway, and the second `new-disk` had a stall of the routers.
A thawed node waits 2.5 to 4.5 s for its clients in any case, and led all its shards after about 4.2 s with and without the change.

**The price is a longer time with two copies.** A node with checks loads at its pace. On the crowded machine, where checks were always late, the last copy came after 14 s in place of 6. In `lost-zone` the whole row was shorter, 12 s against 14 or 15.

**Tests.** Two new simulator stories fail without the change. The first version applied the rule to every handover, and two existing stories failed:

- A move of a primary ended so soon that the story never saw the new voter.
- A bot's clients gave up 50 events, with 18,800 waiting. There the rule had only acted once, in about 0.2 s and on all three nodes, which looks like the cluster's start. Without the change, at most 15,900 waited in 84 runs. So that story may be close to its limit, which we didn't prove.

The rule now applies only to a peer that has restarted or been silent, and the whole simulator passes. The timings above are of the first version.

## Checkpoints that are fetched twice

A follower whose entries had been trimmed was offered the last checkpoint, however old. If the log since then was over half the shard's size, it was offered a fresh one as soon as it had loaded that. Only the other path to an offer, for a long backlog, asked about the age.
Both now use one function. Its story fetches two checkpoints without that, and one with it.

| `new-disk`, 193 copies | too old when offered | fetched |
| --- | --- | --- |
| before | 38 | 244 |
| with the change | 192 | 193 |

The other 13 of the 51 second fetches had grown old while they waited, which the change doesn't cure. The second run also sent the log, after a fetch, until that was as large as the whole shard.
Using that threshold for all paced copies made a rebuild take 5.9 s, against 3.1 to 4.0 for the others of its run, since the receiver replayed 100 MB. No gain in bad checks could be seen: both rows had under 20 after the failover.

## At the real size

**Method.** Six nodes of two cores had 21,200 checks a second and 100 events of history, on three virtual machines with 32 cores of an AMD EPYC, whose model we didn't record. Their memory had been written to first, and no trouble was shortened.
[A throwaway build](../experiments/switches-for-returns.patch) ran up to four troubles in a row, each with its own switches, and logged each bad check. The state grows through a run, so the variants changed places between runs.
In three of the 18 runs, the host stole 2 to 10 cores for half a minute or more. Those troubles are left out of the tables.

Each figure is one `new-disk`, which has 96 copies to fetch. Up to 0.15 cores stolen counts as quiet.

| variant | bad checks: quiet | with 0.17 to 1.5 cores stolen | it leads after, s | its last copy comes after, s | fetches |
| --- | --- | --- | --- | --- | --- |
| before | 3,100; 5,500 | 7,600; 8,700; 46,000 | 8 to 14 | 7 to 14 | 128 to 172 |
| own shards first | 1,200; 13,500 | | 2 to 5 | 10; 20 | 152; 163 |
| **that, and no stale checkpoints** | 1,300; 1,500; 1,700; 2,000 | 4,700; 11,000 | 2 to 4 | 8 to 15 | 111 to 134 |
| both, and a third of the floor for senders and the receiver | 700 | | 4 to 5 | 14 | 132 |
| both, and a third of it for senders | 1,400; 1,700 | 3,600 | 4 to 11 | 11 to 28 | 141 to 155 |
| that, and twice the floor for the receiver | 950 | 1,800; 3,500 | 4 to 5 | 9 to 13 | 108 to 138 |
| both, and three times the floor | | 7,700 | 2 | 5 | 102 |
| neither, and three times the floor | | 23,000 | 6 to 7 | 6 | 142 |
| own shards first, and the node confirms answers at once; the last two with no stale checkpoints | | 3,500; 14,000; 20,000 | 2 to 5 | 14 | 113 to 175 |

**The gain is the time for which the peers are at risk.** While they stand in and send, the busiest uses 165 to 180% of its two cores, and afterwards 150 to 160%. The first state cost 200 to 7,000 checks a second, and the second mostly 20 to 100 on a quiet machine.
In the worst run of the first row, a sender was also found slow, and 105 primaries moved where 32 had to. Only that run came near the 69,000 to 108,000 of [whole days](the-bad-day.md#where-the-bad-checks-go), so **these runs don't show that the change ends that cost.** [The last figures](the-last-figures.md) have whole days.

**The floor stays.** A lower one may save a few hundred checks, which these runs can't tell from their noise. It delays the hand-back, and took twice as long to rebuild where answers were late. Confirming at once showed no gain, so a node that is catching up is still asked last.

**The time with two copies.** A node that leads again loads at its own pace, and no longer at that of four senders together. With 120 to 165 MB of checkpoints, that was 9 to 15 MB/s in all, where it had been 15 to 24.
Where answers are always late, the floor of about 5 MB/s for each two cores holds. By calculation, a node of eight cores with 5 GB then has its last copy after about four minutes. We didn't measure a node of that size.

| one run each | bad checks | lasted, s | cores stolen | what happened |
| --- | --- | --- | --- | --- |
| `lost-zone`, before | 76,000 | 33 | 0.54 | The zone led again 12 s after its return. |
| `lost-zone` | 10,300 | 32 | 0.01 | It led after 5 s, and 8,200 bad checks came in those. Whole days had 9,000 to 25,000 before, so no gain is shown. |
| that, confirming at once | 6,400 | 37 | 0.03 | |
| that, with a third of the floor for senders | 8,800 | 50 | 0.03 | It led after 10 to 12 s. |
| `kill`, before | 3,200 | 25 | 0.03 | Its partner with the change is one of the runs left out. |
| `freeze` | 1,400 | 25 | 0.07 | Whole days had 2,100 to 4,800. |
| `cut` | **35,000** | 22 | 0.04 | Whole days had 1,900 to 8,900. See below. |
| `growth` | 860 | 28 | 0.03 | It is no return, so the state's size probably explains why whole days had more. |

### What stands in the way

- **The failure itself costs 400 to 600 checks,** about half of them flagged answers of the stand-in. A row of 12 s may have 250 in all.
- **Peers that stand in can still tip over while they send logs.** In that `cut`, all four answered late just after the return. Clients held 2,500 checks back, and 15,000 were flagged. It began before any shard had gone back, so we don't think that the change caused it, but we didn't trace it.
  Three cuts at half size didn't repeat it: 1,500 and 7,200 bad checks with the change, and 7,100 without. Larger shards get the log in place of a checkpoint, at one read for each entry, but [those reads aren't the cause](#reading-the-log-back-is-cheap).
- **A zone's callers return at once,** and four nodes bear all checks until the zone leads. The busiest then uses over 170%, whatever the floor.
- **A robbed machine fails altogether at this load.** With 9.7 cores stolen for a minute, nearly every check was bad. A node lost its disk during that, and 45% of checks were still bad, mostly as incomplete, when the run was stopped 80 s later.
  The run was stopped before its answers' verdict was printed. [A smaller one](#flags-that-outlast-an-overload) has the cause.

## Reading the log back is cheap

[A traced build](../experiments/tracing-a-load.patch) of 58aef5b7 ran one `cut` of half the day at 15,000 checks a second, with `--shorten 2`. Each of the two peers sent 28 MB of log, in 30,000 entries.
One read them with a system call each, as the product does, and the other from mapped segments. These are profiles of 4 s, in percent of a core.

| | the node is away | it catches up | that, with mapped segments |
| --- | --- | --- | --- |
| event loops | 139 | 146 | 149 |
| reading the log back | 0 | **1.2** | **1.0** |
| sending it | 0 | 3.0 | 2.8 |
| sending checkpoints | 0 | 4.2 | 4.8 |
| writing checkpoints | 1.9 | 4.9 | 3.1 |
| Go's scheduler | 0.7 | 4.2 | 4.3 |
| all | 146 | 169 | 171 |

**Wrong guess: the reads are worth saving.** They are a twentieth of what a return adds. By the clock, mapping takes an entry from 3.9 to 2.5 µs, which is 42 ms for the whole return. So we kept no patch for it.
The return still cost 3 to 12% of each second's checks, with the peers at 85% of their cores and the routers up to 11 ms late. So this run has the same five small costs as [the first profile](#what-the-peers-do), and doesn't explain why one cut cost 35,000 checks.
In a fleet the log skips the page cache, so those reads wait for the disk. That wasn't measured.

## Flags that outlast an overload

Six nodes of 58aef5b7 shared three Xeon cores, at 5,000 checks a second. For 60 s, 40 busy loops ran on each of those cores, and one node lost its disk early in that time. The same traced build logged each check's event that ended unsaved, and the cause and key of each incomplete answer.

    lately bench --scenario bad-day --nodes 6 --shorten 2 --trouble new-disk,bot --bot-rate 10 --seed 3 --history 5 --checks-per-s 5000 --duration 8s --server-cpus 0-2

| question | found |
| --- | --- |
| Do the flags last? | Yes. From 15 s after the loops had ended until the run did, a minute later, the status had 49 to 51% of reads flagged. That was over nine tenths of the answered checks. |
| Which cause? | All 863,000 incomplete answers had `event_unsaved`. Clients [gave up](../docs/saving-after.md#an-event-that-is-given-up) 106,000 events of checks, from about 30 s into the overload. |
| Is the flag true? | Each of the 40,992 flagged keys belonged to such an event. Some of those events may have been saved with no reply, which their senders can't know. |
| Was an answer wrong? | None of the 90,817 that were judged. Of those, 62,659 were incomplete, and kept their bounds too. |
| Does the status name the cure? | Yes: `lately top-up` with the period, when to export, and the repair that it takes after an hour. We didn't run it here. |

**Wrong guess: shards had [marked themselves](beyond-one-failure.md) after the lost disk.** None did. The cause is an overload in which events stay unsaved for longer than their senders try.
A milder run, with half as many loops and 4,000 checks a second, saved all but five such events, and had no incomplete answer. Busy keys are in the most given-up events and in the most checks, so the flags reach far more checks than keys.
We ran none without the lost disk, and the first sighting kept no causes, so we only infer that it was the same.

## Not built

| lead | what we found |
| --- | --- |
| Entries that are read back from the log are always bulk work. | The loops got 180 to 350 such tasks in a return, and 30 to 90 with own shards first. Most come in the first two seconds, while no check goes to that node. |
| The nodes choose TCP's congestion control. | This kernel's default is BBR, which paces packets with timers, and that is the profile's second row. With Reno the peers used about 150% during a return, and 160 with BBR. That is within the machine's variation, and Reno would be slower between regions. |
| A thaw's handshakes are spread out. | Two thaws at 16,000 checks a second cost 436 and 7, and the first had a stall of the routers. The cost arises where 66 clients share a process and a core. A limit for each process would help the benchmark, and no caller with one client. |
| The benchmark's questions for the status cause the bursts. | **Wrong guess.** Three bursts were 1.05 s apart, like those questions. Once both were logged, four of the five bursts that no failure or start explained came with a router that was 6 ms late or more, two of them with no trouble at all. Only the fifth came with such a question, and with a collection on its node. |
