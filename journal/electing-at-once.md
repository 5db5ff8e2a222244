# Electing at once

**Decision.** A shard's lease is revocable: once both secondaries have lost their primary, they elect its successor without waiting for the lease. Nodes find the silence themselves, with a patience
that follows each peer's recent pauses. The winner tells every client. Pledges are gone.

## The problem

An election waited half a second for the old lease, and a stand-in's answers are flagged. Half of all checks touch any one node of six, so on [the bad day](the-bad-day.md) each failure spoiled over 5,000 checks, where the whole day may spoil about 10,000.
Half a second of parked writes then landed together.

[An earlier study](who-is-dead.md#who-answers) had tried an election after 30 ms on a throwaway prototype, and failed 130 checks in place of 2,084. It was unsafe then, since the old primary answered by its lease.
Under rules 7 [a majority confirms each answer](the-tail.md), so a needless election costs only time.

## What still leaned on the lease

| user | now rests on |
| --- | --- |
| A primary's answers, and those of a primary that has handed over | their confirmation, as before |
| Checks that save first, erasures, and all other writes | their commit, as before |
| A successor's answers during a handover | a grant for a heartbeat that left after the read arrived, as before. The old primary's promise stays binding. |
| A secondary's staleness | the secondary itself. If it is trusted and still in the claim's epoch, it and the primary are a majority. A learner is none, and so answers no read until it votes. |
| A backup, and an archived checkpoint | a grant for a heartbeat that left after the call |
| The time up to which the archive is whole | the start of the last grant. That makes the archive's lag look up to 100 ms longer. |
| `schema_is_newest` | nothing new. An apply already waits 2 s for any copy that doesn't show the new schema, which outlasts a deposed primary's lease. |
| The catalog, groups of more than three voters, and rules 6 | a binding lease |

The primary chooses, by a flag in each claim, so a secondary needn't know which rules or voters its primary has. When a fourth voter makes the lease binding again, only the grants for later heartbeats count.

Two other ways were only weighed. Electing at once and holding the acknowledgements until the old lease has ended would have parked the writes as before. Telling every secondary the age of the primary's last confirmation
would have served five copies too, but a caller's first read of such a secondary would have waited for the next heartbeat of a majority.

An old primary takes its handover's promise back once the successor serves under a revocable lease. Otherwise a node that failed just after it had been given shards would cost the whole half second.

The model has four rules for this, each with its story. It holds with three epochs (1.3 million states), a crash (1.5), a delayed message (1.0), a lost disk (1.9), a swap (13) and stand-ins (6).

## Who is lost

A peer may leave a ping unanswered for about as long as a needless election and its handovers would cost: 10 ms and two round trips. A machine that has paused once will pause again, so three times its longest recent pause counts if that is more.

| wrong guess | what happened |
| --- | --- |
| A heartbeat's round trip measures a pause. | One lost packet holds a heartbeat for 100 ms or more while other frames flow. At 0.1% loss that would have kept most peers' patience above the lease. Only time without any frame counts. |
| One count of false verdicts can serve all peers. | It did while only clients caused pings. It would have let five peers' small pauses delay the verdict on a sixth by 90 ms. Each peer's own pauses took its place, and in the simulator 3 of 640 repeated pauses are reported, where the test allows 64. |
| A node's own stalls should lengthen its patience. | A node that has just replayed its log would then be slow to replace anybody for half a minute. Its stalls now only postpone the verdicts that are open. |
| Every pause counts. | The first pings of a restarted node waited 32 ms for their connections, so it took 97 ms to agree to the next election. The pauses of a node that starts or catches up don't count. |
| Frequent frames mean that somebody waits. | The probes for slow nodes are frequent too, and a pause of an idle node cost eight elections. Only messages and tails count. |

A killed process is hardly quicker to find than a frozen one. Its port began to refuse about 15 to 30 ms after the signal, probably once the kernel had freed its memory.

## The election

- **The planned successor wins even with the shorter log.** The other secondary sends its tail with its reply to the poll.
- **A poll that comes too early is answered again,** when the second copy loses the primary too. A retry would have come 40 to 80 ms later.
- **The two ballots are fsynced at the same time.** A crash can then take the candidate's ballot, and entries that it has shown. The model found a restarted candidate winning with a vote for its earlier, longer log
  once the rule against that was taken out, so such a vote names the process (`hasty-vote-is-for-one-process`).
- **The winner commits an entry before it serves.** For a while it didn't: see [serving at once](#serving-at-once-was-taken-out).
- **A primary that wakes between the poll and the vote** can make the voter's log the longer one. Nobody would then have led for 300 ms, so that voter polls at once.
- **Wrong guess: any voter with the longer log should poll at once.** A deposed primary that couldn't send large packets then won its shards back again and again.

### Serving at once was taken out

A winner that had applied its whole log as the stand-in used to serve without a commit of its own. Its pending events counted as admitted, as in a planned handover, and its votes stood for the first lease grant.
But until that commit an earlier primary's log can still win, and [a schema or a seal in it overtook pending events](bugs/an-old-schema-entry-overtakes-pending-events.md). Two patches narrowed that, and neither closed it.

These are from the simulator, with round trips of 1 ms, fsyncs of 2 ms and 2,000 checks a second on three nodes. Each cell covers 20 seeds, and the ranges are over a kill, a freeze, a cut and a loss of power.

| | elected, median ms | serving, median ms | failed or flagged checks, mean |
| --- | --- | --- | --- |
| serving at once | 18.9 to 21.5 | 18.9 to 21.5 | 11.7 to 13.2 |
| after the first commit | the same | 22.4 to 25.7 | 12.6 to 14.3 |

So the commit costs 3.6 to 4.2 ms, and 7% more bad checks. No story's bound changed. Two ways to win the time back were only weighed:

- **The first entry rides on the ballots' fsync.** A candidate can't log in its epoch before it has won. If it lost, its log would end in a later epoch than entries that the old primary went on to commit, and would beat them in the next election.
  The voter alone could log it, but the winner must then still fsync, which saves only the round trip.
- **Serve at once, and let only the commit make an event pending.** A check that saves after waits for that word anyway.

## Clients

With the election down to 25 ms, the simulator still had bad checks for up to half a second. Each had its own cause.

| cause | fix |
| --- | --- |
| A primary asked the dead node to confirm, whenever its other secondary had been late more recently. | A silent peer is asked last. |
| A check went to the successor while its event still waited at the old primary. That flagged the entity until the old primary gave up. | The event goes along, and those that were left behind follow the news. |
| One refusal by a winner that didn't serve yet sent a client's checks to the third copy for up to 150 ms. | Such refusals don't count in a primary's first 50 ms. |
| Parked events left at a random moment within 320 ms, and their entities were flagged meanwhile. | That time is at most as long as they have waited. |

## Pledges are gone

A pledge let a stand-in answer alone for 100 ms. Since [a frozen clock](bugs/a-frozen-clock-answers-stale.md) could stretch that, each read has waited for a renewal anyway, so the promise bought nothing but the index that came with it.
The stand-in now asks the other secondary where its log ends. If it has committed that far, and all of its own log, it has every acknowledged write, in any epoch. That is one more way for a tail exchange to end.

This deleted a copy's acknowledgements that didn't count, a primary's limit on its commits, two timings, six of the model's ten rules for pledges, and [a known bug](bugs/a-stand-in-waits-for-a-pledge-in-vain.md).
The model holds beside a crash (0.1 million states), a delayed message (2.1), a lost disk (1.3) and a move (0.7).
The price: during an upgrade, a stand-in of version 6 gets no pledge from a newer node, and holds its reads for the election's three fsyncs.

## On real nodes

These are single runs of a small bad day: six nodes of one core, 8,000 checks a second, round trips of 1 ms and fsyncs of 2.4 ms. The machine was an Intel Xeon (family 6, model 207) that other work shared.
A throwaway build logged each verdict, each election and each bad check. Times are from the signal that froze a node, and ranges are over its four peers.

| build | lost, ms | elected, ms | serving, ms | bad checks in the first 100 ms |
| --- | --- | --- | --- | --- |
| revocable leases, and the clients' fixes | 18 to 20 | 32 to 36 | 41 to 48 | 334 |
| without pledges, and with the ballots fsynced together | 19 to 24 | 29 to 32 | 36 to 44 | 174 |
| serving at once | 19 to 24 | 25 to 34 | 25 to 34 | 148 |

Other parts of the product changed between those runs, so the times say more than the counts. In one further run, a kill, a new disk and a freeze were served again after 25 to 37 ms, and a lost zone 14 to 22 ms after its nodes were found silent.
The same seed gave these shares of flagged or unanswered checks over each whole trouble, with the absences halved. The later build has all other changes up to dca113a4 too.

| trouble | 0f202fb8, % | dca113a4, % |
| --- | --- | --- |
| `kill` | 3.6 | 0.26 |
| `freeze` | 4.8 | 0.45 |
| `lost-zone` | 5.6 | 0.37 |
| `new-disk` | 12.1 | 2.1 |
| `none` | 2.3 | 0.45 |

No shard held a needless election in five such runs, of which one had 2 to 3 cores stolen. Nor did any on three nodes that shared three cores with three spinning programs, or two cores with eight, for 30 s each.

## Elections with no fault

Two runs near capacity had 32 and 64 elections with no fault, one of them with no time stolen. That is one stall each, since a node leads that many shards. **The patience stays as it is,** because such an election costs about what waiting does.

**What silences a node.** Three one-core nodes with 192 shards served the Go client, with all three cores over 90% busy. [A tracing build](../experiments/tracing-bad-checks.patch) also logged each collection, checkpoint, slow ping and verdict.
The machine was the same Xeon. Other programs ran on the nodes' cores during at least the last of these runs, and took 7% of them.

| checks a second, and for how long | cores stolen | checkpoints | collections | longest ping to a node that collected, ms | longest other ping, ms | nodes found lost |
| --- | --- | --- | --- | --- | --- | --- |
| 22,000 for 45 s | 1.8 | 556 | 26 | 10 | 20 | none |
| 17,000 for 40 s | 0.4 | 659 | 9 | 8 | 28 | one |
| 14,000 for 32 s | 2.1 | 522 | 9 | 10 | 10 | none |

The pings are those during which the asking node ran on time. In the one case, the kernel had preempted the node's loop for 27 ms in the middle of a step. The node was writing no checkpoint, collected nothing and had 36 page faults.
The trace doesn't say who had the core. Its peers gave their verdicts after 19 and 20 ms, and 64 elections and as many handovers followed. The two runs that raised the question weren't reproduced, and no run here had a gateway.

| guess | what the trace showed |
| --- | --- |
| A collection silences a node. | One takes 23 to 124 ms on a full core, but the loop gets turns meanwhile. It remains the likeliest cause on a quiet machine: single steps took up to 20 ms during one, and a peer has forgotten that pause before a collection that comes a minute later. |
| A checkpoint does, or a long turn. | There were over 1,700 checkpoints and thousands of turns above 5 ms. Only that preempted turn led to a verdict. |
| A full socket buffer drops the peers' frames. | The first run was overloaded, and the kernel dropped 30,000 datagrams for want of room. Nobody was found lost. The run with the verdict dropped none. |

**What an election costs beside waiting.** On the small bad day with no trouble, one node was stopped by a signal every 2 s. Peers took turns to elect and to wait, and forgot each pause. These are the bad checks in the 200 ms from each stop:
the median of six, and the range. The host stole 0.24 cores.

| the stop, ms | electing | waiting |
| --- | --- | --- |
| 20 | 156 (96 to 346) | 140 (109 to 495) |
| 40 | 241 (140 to 401) | 292 (241 to 374) |

The handovers that bring the shards back come later, and aren't in those figures. An earlier run with 2.3 cores stolen favoured waiting: 368 against 145 at 20 ms, and 470 against 349 at 40 ms. But there the two arms stopped different nodes.
A third run is left out, since its load sent up to 0.7 s late.

**Wrong guess: twice the margin would be better.** With 20 ms in place of 10, the verdict above would have come about when the node resumed. By the table that saves few checks or none, and each real failure would cost 10 ms more.
At least two of the simulator's tests of failovers fail with it. So a stall of 20 ms can still change primaries with no fault.

## What stands in the way

- **Two thirds of the time is patience:** 3 ms until the ping, and 15 ms after it. The floor is about 4 ms, but nodes with no trouble paused for up to 12 ms in these runs, and once for over 17. Each millisecond costs about 13 checks of the real bad day
  for each failure, so 4 ms less would save some 300 in a day. Two needless elections would cost as much.
- **The election takes 5 to 8 ms,** where one round trip and one fsync are 3.4. A ballot mostly waits for the round's fsync that is under way.
- **A node that has lately paused is replaced later.** That is the price of not replacing it twice.
- **A node's return costs about as much as its loss.** Each client leaves one TLS handshake waiting at a frozen or cut-off node, to ask it about a recovery, and they all complete together.
