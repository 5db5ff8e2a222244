# A primary's answer can lack `refusing_writes` while memory is short

State: fixed

Found by an independent tester's recorder, on three nodes, of which one was short of memory for a minute while nodes restarted and the schema changed every few seconds.

**How it shows.** Three of 3,919 answers in that minute had `refusing_writes: false`. All came from one shard's primary, within 11 ms, and two of their checks' events were `pending`. An earlier run had 17 such answers. No value was wrong.

**Steps.** Use three nodes and 24 shards, and save 3,000 cards. Restart n3 with `--memory 1MiB`. Ask about every shard with `primary_only`, and send each an event, as fast as you can.

| Seven or eight times | Answers without the flag | Events saved |
| --- | --- | --- |
| Kill n3 and start it. | 760 of 328,752 | 289 |
| Change the schema. | 0 of 366,760 | 0 |
| Stop n1 or n2 cleanly, and start it. | 0 of 356,000 | 0 |

**Cause.** The schema change plays no part. There are two cases.

1. **The shard really takes events.** A node that starts reports the memory that it has used so far (`Node.tick` in `internal/eventloop/step.go`), which is little until its copies have loaded.
   `roomOf` in `internal/replicaset/shortage.go` also forgets a node that has been silent for 3 s. The answers are right, and the recorder's rule was wrong: it assumed that a shard refused events for the whole of a write that ended as `overloaded`.
   Only this case gives `pending`, so it is the likely cause of the three answers. Their record was not kept.
2. **A primary is handing over.** `Host.refusal` in `internal/replicaset/propose.go` then gives `NotPrimary` before it looks at memory, and that refusal is not `Lasting`.
   `refusesWrites` assumes refusals only for a copy that doesn't lead, and a refusal as `MemoryFull` calls no `NoteRefusal`. So the flag is missing until the handover ends.
   This is read from the code. It fits one recorded answer, from a stopping primary in the midst of a shortage, whose event was `unknown`. The steps above didn't repeat it.

Only the second case is a bug.

**Fix.** A primary that is handing over assumes refusals while its shard is short of room, as the other copies do.

**Test.** `TestAPrimaryThatHandsOverSaysThatItRefusesWrites` in `internal/proof/sim` holds a handover open, and failed before. The case was never repeated on real processes.

**Cost.** During a handover, an answer has the flag at a milder shortage than makes its primary refuse events.
