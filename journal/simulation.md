# What the simulator found

**Decision.** One goroutine drives the real `host` package through simulated networks, disks and clocks, so any failure
replays from its seed. Each bug that it finds gets a scripted test, and a guard removal that shows the test failing without
the cure. Whatever decides when to send or fsync must live in code that the simulator runs.

## The question

The protocol had been reviewed line by line and checked by a model before the first seed ran. The question was whether
a simulator would still find anything. It found ten bugs, and one of them lost acknowledged writes.

## Choices

| choice | why |
| --- | --- |
| Drive `host` from one goroutine, not `node` under `testing/synctest` (only reasoned about) | `synctest` fakes time but doesn't order goroutines, so a seed wouldn't replay. The price is a second shell of 300 lines, and that bugs in the real shell are left to `lately verify` |
| The nth event of a key has the amount 2^n | A sum then names exactly the events that it counts, and the count beside it shows a double. No search for a linearization is needed |
| Judge at the server, and audit from inside | Two primaries in one epoch fail the run at once. Waiting for a client to notice would need a second piece of luck |
| Each seed draws a few kinds of fault, not all | With all kinds at once the cluster is mostly down, and little commits. This was reasoned, and a quarter of the seeds still mix all |
| Segments of 1 KiB and log tails of 1 KiB | A seed of 8 simulated seconds holds about 30 checkpoints and 60 trims |

## The bugs

Rates are from the runs that first showed them. Each bug has a scripted test in `internal/proof/sim`, and an
entry in `internal/proof/sim/guards` that shows the test failing without the cure.

| what happened | seen in | cure |
| --- | --- | --- |
| **Lost writes.** A voter was moved away and deleted its copy, which forgot its votes. A copy that had missed the move still took it for a voter. One old disk on the third node then made two amnesiacs out of three, and the old membership elected a log from before the move | 1 seed in 15,000 | See below |
| After a failover, two secondaries whose logs both ended in the old epoch refused each other's tail and sent it again at once, for ever. With duplicated packets it grew without bound | 1 in 90 | One resend for each retry |
| A shard that an operator had recovered never took a write again if its log had been trimmed: the others refused its checkpoint, which was of the old lineage | 4 in 3,000 | Checkpoint at once after a recovery |
| A voter that came and went between two reports to the catalog kept its copy for ever | 1 in 1,200 | It asks the primary |
| A cancelled move left a voter without a copy. After a power cut the election needed every voter, and that one couldn't vote. With one more empty disk, the shard asked for an operator | 5 in 15,000 | No copy is deleted until the primary dismisses it; a poll creates one |
| In an idle group, one lost acknowledgement left a copy suspect in the primary's eyes, so the catalog never moved or handed over | 3 in 15,000 | Ask until a trusted acknowledgement covers the log |
| A primary whose secondaries could never recover kept its epoch, and took writes that couldn't commit | 3 in 15,000 | A suspect excuses a stall for 2 s only |
| A clock jumped 26 hours, and a second-old reading of a peer, which had made the same jump and been corrected, vouched for it | 1 in 15,000 | A step drops all readings |
| The reply that fences an old epoch passed for a refusal of the whole log, and marked the follower as loading a checkpoint. That excused the primary for ever when its log stream was stuck | 4 in 15,000 | Ignore fences; a loading follower must keep answering |
| A node whose heartbeats were stuck, but not its log stream, was handed its shard back three times a second and never got a lease | 7 in 15,000 | Hand over only to a node that answers on both streams |

The first cure that came to mind for the lost writes was a tombstone: keep the deleted copy's epoch and log end. It
needs a new record that is saved again at every trim. But the node already keeps something that outlives the copy: the
map, with the position of the committed membership that excluded it. A committed position is a safe floor for any vote,
and can never block a rightful winner. So nobody backs a log that ends before it, an empty copy starts in its epoch, and
a copy isn't deleted until the map is as new as its own log. My first fix for the lingering voter, which let it go on any
peer's word, would have kept that hole open, and was replaced.

That cure had a gap, which no seed found. Once the model knew of deleted copies, it showed that the node could get a
new copy, receive only the start of the log, and stand itself: the floor applied to the votes that it gave, but not to
its own. The simulator reproduced that from a script at the first try.

One of my own fixes had a bug that 3,000 seeds caught within a minute. Uncommitted entries are saved again at the log's
end so that they don't pin it; if they committed meanwhile, the applier still held the old address, which was then trimmed.

**A short answer after a clock's jump**, in 4 seeds of 20,000. A busy entity's pending events are judged once for each state of
its shard. A read under a clock that had jumped found them late, and was refused as it should be. But the verdicts were kept,
so after the clock came back a check lacked those events and was called complete. They are now judged again once the time has moved by 100 ms.

## Where the simulator was wrong

- Its first long run never ended, and took gigabytes: the message loop above. A flood is now a violation of its own.
- Its last reads kept going to a paused node that believed itself primary.
- Its operator took a primary with an expired lease for a serving one.
- It let a second clock jump the moment that the first was corrected, while readings of the first were still in flight.
  That is two wrong clocks, which no node can tell from the truth, so it now leaves 500 ms between them.
- It took an emptied node for repaired because it held no copy, though an unfinished move had made it a voter. It then
  emptied a second voter, and blamed the shard for waiting (seed 628392, one in 300,000).

## Random seeds are weaker than they look

45,000 seeds in a row had passed when the guards were first taken out. Then 400 seeds noticed only 20 of the 38 guards
that the simulator covers. They missed the disk mark and the epoch check. Losing a write takes several coincidences, and
faults at random times rarely supply them all.

Three changes followed: faults aimed at the milliseconds after a vote, a release or a change of voters; a stall of just
one of a pair's two streams; and an audit that a restarted copy which trusts itself has all that it ever promised. After
them the missing mark was caught by seed 19, the unsynced vote by seed 56 and the epoch check by seed 397. The last two
bugs in the table appeared in the next 15,000 seeds.

With those changes and all the cures, 200,000 new seeds found nothing.

Some guards still fall only to a script, such as the wait after a restart. And three scripts that looked right passed
without their guards, until they were rewritten. Neither kind of test would do alone.

## A case that was wrongly left

If only a node's entries are lost, while its acknowledgements and heartbeats get through, it is handed its shard, stalls
for 2 s, gives up and is handed it again. I left that alone, for two reasons: writes would go on between the stalls, and
entries and acknowledgements share one TCP stream, so no network would do it.

The first was never measured, and was wrong. The shard went back so soon that a client which retried every 300 ms got no
write through in 10 s. The second is doubtful: a path that drops only large packets would pass a secondary's traffic and
stop a primary's (only reasoned about). Now a node that lost the shard just after it was handed it isn't tried again until
5 s after that handover. That still stalled the shard for 2 s in every 5.

So two more things changed. The wait triples with each failure, but only when the successor itself gave the epoch up: that
message tells a node that is alive and can't lead from one that merely crashed twice. And a successor gets 500 ms, plus
twice what its election took, for its first commit, in place of 2 s. A trial before the handover was rejected by
reasoning: which packets a bad path drops isn't known, so only leading is a true trial.

## Asserting that repairs end

A node that had lost its disk and never counted as repaired would only have kept further disk faults away, unseen. A run
now fails for that. The first 4,000 seeds had six such nodes, all trusted and level with their peers. Each had a dead
predecessor (a clone, or a process with a faster clock) whose higher incarnation number no peer had kept, and the
simulator was waiting for the node to pass a number that it could never hear of. Those seeds had been running with fewer
disk faults than intended; the product was right.

## Two processes with one number

Seed 7,311,078, one of 20,000 run after the work on speed, had two primaries in one epoch. A clone of a disk had taken the
incarnation after the last that it heard of, and the original, restarting, drew the same number from its clock. Neither
ever heard of a higher one, a peer gave its one vote to both, and they logged different entries at one index. The flaw was
as old as incarnations, and more than 300,000 earlier seeds had missed it, since the two must meet to the millisecond.

Each process now puts 21 random bits below the count. Comparing the heartbeats' nonces instead was only reasoned about: a
plain restart changes the nonce too, and frames of entries carry none.

Those bits shifted every seed's random numbers, and a scripted test that had always passed then gave a wrong answer. A copy
refused reads while its log's last stamp was in the future, so it began to answer once an operator's rewind was logged,
before it was applied, with a window 26 hours ahead. It now also looks at the last applied stamp. Scripts run under only four
seeds, so they deserve a run under many more after a change.

## Three hundred thousand more

Seeds 9,100,001 to 9,400,000 had five failures, none of them a wrong answer. The code changed after each 100,000.

| seed | what happened | cure |
| --- | --- | --- |
| 9,145,444 | A primary met a clone of itself three times, each soon after a handover. Its resignations counted as failures to lead, so it was kept from its shard for 45 s. | A release carries its sender's trust, and a suspect's counts as a crash does. |
| 9,163,044 | A copy was dropped and the log trimmed while one of its tasks was still queued. The node reported a log that couldn't be read. | The host marks the machine as retired at once; closing it comes later. |
| 9,273,643 | The simulator waited for a node's log to reach an address that a crash on a full disk had cut off. | It forgets the address at a restart. |
| 9,138,262 and 9,328,538 | A dead clone's frame, delayed by most of a second, made a node suspect after the one lasting fault had struck another. | The simulator was wrong. The node can't know that the clone didn't vote, so it must wait. A storm now ends only when its last late packet has arrived; at the commit that had these failures, that change alone makes both pass. |

## What it had never run

Nodes had learned to fsync once a round, but that decision lived in the real shell, and the simulator's shell fsynced at once. With a
secondary that acknowledged such entries before its fsync, every test passed. The decision is now a pure type that both shells run, and
the same fault fails two scripts and the fifth random seed. Whatever decides when to fsync must stay where the simulator can run it.

## Scripts under a thousand seeds

Every script but the slowest was run under 1,000 timings instead of four. Four failed, and three of those showed faults of the product.

| script | first seed | whose fault |
| --- | --- | --- |
| `TestReadsDoNotWaitForAHandoversFsyncs` | 0, with its strict rule back | The product's, in [three ways](reads-through-a-handover.md#the-gaps-that-remained). |
| `TestHandoverStopsReadsFirst` | 77 | The product's: a primary that had just handed over called itself behind. |
| `TestCatchUpFromACheckpointConvergesUnderLoad` | 41 | The product's: a follower whose checkpoint had been overtaken by trimming waited 200 ms for the next offer, and so fell behind again. The script was also wrong, at seed 246: it subtracted unsigned positions, and a quorum read can take a secondary one entry ahead. |
| `TestNewPrimaryReplaysBeforeItAnswers` | 136 | The script's: it took for granted that a write had reached the copy that it wanted elected. It now waits for that. |

## A mark that the oracle took for a bug

One of 20,000 seeds failed with an answer that was incomplete "for no cause". One holder of the shard's tail had rebooted and the primary was cut off, so the successor lacked a tail that might have
held pending events. The schema then changed three times. When the tail arrived, the shard refused its old encoding and marked its card, five of whose events were indeed unsaved until their client sent them again.

That flag is true, and covers one entity. To avoid it, a primary would have to put off a new schema for up to 40 seconds while it waits for a tail, and refuse all events meanwhile. So the oracle changed, and not the product.
It allows the mark only if a machine has lost its memory, a rescue has logged the event under an older schema, and the event is still unsaved for that answer.
`TestATailThatComesAfterANewSchemaFlagsItsCardUntilItsSenderSavesIt` keeps the case, and requires both the flag and its end.
