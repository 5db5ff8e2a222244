# Own shards first

**Decision.** A returning node catches up first on the third of its copies that it should lead, and takes those shards back while the rest is still behind.
At half size, its peers bore its checks for 3.4 s after a zone's return, in place of 5.1 to 5.6. A second change spares a new disk some of its double fetches.

## The problem

The worst rows of [the bad day](the-bad-day.md) are those in which a node returns. Until *all* its copies have caught up, and for a second more, its peers lead half as many shards again and also send it logs and checkpoints.
[Pacing](pacing-by-late-answers.md) makes that time longer, since busy peers send at their floor.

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
| as it is | 5.6; 5.1 | 2,758; 1,043 | 98.6; 99.2 |
| **own shards first** | 3.4; 3.4 | 348; 425 | 99.6; 99.5 |
| that, and it confirms answers as soon as it is back | 3.9 | 301 | 99.5 |
| as it is, with TCP Reno on the nodes | 4.7 | 1,730 | 98.9 |
| own shards first, with Reno | 4.0 | 407 | 99.5 |

The routers stalled in the first run, and bare packets had only 99.68% good there. Of the bad checks since the return, 160 to 340 in every run came in the 50 ms in which the zone's callers began, and sent late.
The failure itself cost another 280 to 410, so **the row still misses 99.9%.** One more run with the patch, in which replayed entries were also bulk work, had 16,700. Other tests crowded the machine then, and it had 5,700 before the return.

| other rows: as it is, and with the patch | it leads all its shards after, s | bad checks since the return |
| --- | --- | --- |
| `kill` at 17,500, four in one run, of which the first and third had the patch | 6.6, 10.0; 4.0, 3.2 | 10,200, 19,000; 600, 11,400 |
| the profile's `kill`, on the crowded machine | 7.2; 3.8 | 12,800; 17,200 |
| `new-disk` at 12,000 | 3.1; 3.6 | 28; 294 |

Later troubles of one run are worse, since the state has grown. The last two rows show no gain: the crowded machine had 500 to 1,200 bad checks in each second anyway, and the second `new-disk` had a stall of the routers.
A thawed node waits 2.5 to 4.5 s for its clients in any case, and led all its shards after about 4.2 s with and without the patch.

**The price is a longer time with two copies.** A node with checks loads at its pace. On the crowded machine, where checks were always late, the last copy came after 14 s in place of 6. In `lost-zone` the whole row was shorter, 12 s against 14 or 15.

**Tests.** Two new simulator stories fail without the patch. The first version applied the rule to every handover, and two existing stories failed:

- A move of a primary ended so soon that the story never saw the new voter.
- A bot's clients gave up 50 events, with 18,800 waiting. There the rule had only acted once, in about 0.2 s and on all three nodes, which looks like the cluster's start. Without the patch, at most 15,900 waited in 84 runs. So that story may be close to its limit, which we didn't prove.

The patch now applies only to a peer that has restarted or been silent, and both pass. So do 150 random seeds and all stories but six, which didn't finish in the time that we had. The timings above are of the first version.

## Checkpoints that are fetched twice

A follower whose entries have been trimmed is offered the last checkpoint, however old. If the log since then is over half the shard's size, it is offered a fresh one as soon as it has loaded that. Only the other path to an offer, for a long backlog, asked about the age.
The patch makes both use one function. Its story fetches two checkpoints without it, and one with it. The random seeds and 404 other tests of the simulator passed, and about 55 didn't finish in time.

| `new-disk`, 193 copies | too old when offered | fetched |
| --- | --- | --- |
| as it is | 38 | 244 |
| with the patch | 192 | 193 |

The other 13 of the 51 second fetches had grown old while they waited, which the patch doesn't cure. The second run also sent the log, after a fetch, until that was as large as the whole shard.
Using that threshold for all paced copies made a rebuild take 5.9 s, against 3.1 to 4.0 for the others of its run, since the receiver replayed 100 MB. No gain in bad checks could be seen: both rows had under 20 after the failover.

## Not built

| lead | what we found |
| --- | --- |
| The returned node confirms answers at once. | It deletes one case, and the table has it. One run can't show a gain. It is the next thing to try at the real size. |
| Entries that are read back from the log are always bulk work. | The loops got 180 to 350 such tasks in a return, and 30 to 90 with own shards first. Most come in the first two seconds, while no check goes to that node. |
| The nodes choose TCP's congestion control. | This kernel's default is BBR, which paces packets with timers, and that is the profile's second row. With Reno the peers used about 150% during a return, and 160 with BBR. That is within the machine's variation, and Reno would be slower between regions. |
| A thaw's handshakes are spread out. | Two thaws at 16,000 checks a second cost 436 and 7, and the first had a stall of the routers. The cost arises where 66 clients share a process and a core. A limit for each process would help the benchmark, and no caller with one client. |
| The benchmark's questions for the status cause the bursts. | **Wrong guess.** Three bursts were 1.05 s apart, like those questions. Once both were logged, four of the five bursts that no failure or start explained came with a router that was 6 ms late or more, two of them with no trouble at all. Only the fifth came with such a question, and with a collection on its node. |
