# Doubling the shards

**The problem.** The number of shards was fixed at `init`, and a generous number isn't free: [each shard costs CPU in every round](cheap-shards.md). In a throwaway model of the planner with 192 shards, the fullest node had 1.08 times
the mean at 48 nodes, 1.25 times at 90 and 1.56 at 300, and the busiest node's reads were 1.8, 2.5 and 6.5 times the mean. The only way out was a new cluster and an import of all history, which can't bring remembered IDs, offsets or erasures along.

**Decision.** A standby or a restore may have 2, 4 or 8 times its source's shards, and the [sealed switch](a-sealed-switch.md) moves the traffic. `codec.Place` multiplies the hash, so shard i becomes exactly 2i and 2i+1.
Each child is sent its parent's checkpoint and log, unchanged. [The figures](#cost) are below.

Only the chosen options were built.

| Where | Verdict |
| --- | --- |
| Split one shard in place | Hashing keeps shards equal, and no split divides a hot key, so one at a time gains nothing. The map would need ranges. |
| Split all shards in place | It needs no second cluster. But the number of shards is in each node's log, map, tails and rosters, so every one of them needs a moment at which it changes, and there is no way back. |
| **Through a standby** | Chosen. The switch, its fencing and its way back exist already, and are judged. No node ever sees its own number of shards change. |

## What a child does with its parent's history

| Option | Verdict |
| --- | --- |
| The follower runs the engine, and sends each child its part | The command would need the memory of the cluster. |
| The follower filters each entry by key | Outcomes depend on what a shard has seen of other keys: the bounds of spans, a stream's clock, when IDs are shed. Children would decide some entries differently from the parent, which has already told its callers. |
| A child holds all of its parent until it opens | Simplest, and exact. The standby needs 8 times the memory, for a cluster that is moved because it is full. |
| **A child keeps its parent's books, and only its own records** | Chosen. It applies every entry as the parent did, and skips the store into a sibling's record. Objects take no more memory than in the source, at any time. |

That sets one rule for the engine: no outcome may depend on the contents of a record. The property test found one that did. The retry of a corrected record was a duplicate or a conflict by whether its item could be completed, and so by whether the
sequence was on disk. It is now a duplicate either way.

The price is that each child receives, logs and parses its parent's whole log, and has all its IDs. To catch up on 4 million imported events, 192 children took 98 CPU-seconds, against under 40 for the 24 parents.
Splitting that work needs the filter that the second row rules out.

| Part of the state | A child gets, as it opens |
| --- | --- |
| Records, with their sketches and tables' rows | its own |
| Data files | those that have any of its entities. They keep the first ancestor's order of hashes, so no file is rewritten to be valid. One that has a sibling's entities too is merged soon. |
| Remembered IDs | all, since an ID names no key. They expire as they would have. |
| Streams, loads of tables, cutoffs, the blocklist, the seal | all |
| Marks, losses and lacks | those of all entities, and of its own. A sibling's would never end, since its evidence goes elsewhere. |
| Notes of erased keys and of chunks | all, for good. They are stored under a hash that doesn't say whose they are. |
| Ledgers | every span, shared |
| An import's plans, the sums at the last schema change, rosters | none |

`engine/inheritance_test.go` has the full list, and fails for a field, a section or a kind of command that isn't in it.

## The ledgers

A span's tally is a sum over updates whose keys are gone, so it can't be divided.

| Option | Verdict |
| --- | --- |
| Keep 8 tallies in each span from now on | A hash of the key on the hot path, 8 times the ledger, and no help for what is saved already. |
| Mark inherited spans as having no count | Safe, but every fill and repair of the past would need the operator's word. This is what a tool that knows nothing of doubling sees. |
| The tool treats a family as one shard | Every step of import, fill and repair would need a facade, for batches, plans and revisions. |
| **Siblings share each span, and the tool compares their sum** | Chosen. The eldest keeps the tally, and each adds what it saves there later. A shared span never grows or merges, so all agree on its bounds. |

The tool first compares the family's sum with the files. If they match, each shard's true part is known from the files, and the usual code runs on that. If they don't, a shard gets a tally that matches nothing, with a made-up part of the count.

Siblings that opened at different entries, as after an unsealed promotion, would have a sum that looks whole and isn't. So each keeps a hash of the ledgers that it inherited, and spans are uncounted unless those agree.

**My wrong guess** was that any division of the count is safe if it keeps the sum. That holds for "the files lack events", and three other rules read the count too:

- An import of a few rows with corrected times passed on the shards that had been given no count, and would have counted those events twice.
- A repair with corrected times was refused, since the count lay on one sibling and the moved rows on another.
- A repair's search for later retries had too little room on one sibling, and too much on another.

The property test over two doublings found none of them in 48 seeds. Reading each use of a span's count found the first and the third. The second showed when the package's 400 other tests ran with a doubling before each job,
as did a repair of several entities that took its own removals for another command's. All those rules now go by the family's count, and `TestOtherCasesHoldAcrossDoublings` keeps the cases.

## Callers

A Go client's calls in flight were encoded for the old shards. An operation for one entity moves to its new shard as it is, so a check's event keeps its place in the outbox. A batch of several updates is encoded again, by the path that a change of the schema takes.
A call that names a shard by number fails, and marks for a given-up event go to all of the old shard's children. A consumer starts again from the shards' offsets, which each child has inherited.
The first test of real processes found that it indexed its old senders by the new map, and crashed.

A gateway of the last release refuses the new map, and answered `unavailable` for all the 15 minutes that it was watched. So `lately promote` asks the old cluster for such clients first, and refuses.

## How it is tested

- `TestChildrenTogetherEqualTheirParent` draws every kind of entry, and restarts, sweeps and merges the children at random. It compares their answers and contents with the parent's, also after a second doubling, and checks that none keeps a sibling's data.
- Three tests of real processes cover running callers over two doublings, restores, imports, fills and the refusals.
- The judge takes an entity's shard for fixed, and so reported false breaches of fencing in the first judged run. That record is now judged by the children's numbers, and its fencing by the parents' too.
  Neither compares a parent with its child's sibling, so the test also wants no primary of the first region to answer once any shard of the second has.
- Once, by hand: the samples of all six releases were restored with more shards, a doubled standby followed the last release, and `lately bench --on-disk` found no wrong answer through two doublings and a restart.
- Once, by a tester: two doublings with TLS, tokens and SeaweedFS, under Python callers that compared each answer with their own list. The switches cut off two loads, two erasures and a repair, which were run again.
  Apart from that: a judged promotion with no seal, a top-up of its gap, and chunks of an import that were sent over HTTP through the switch and again after it. None gave a wrong answer that was complete.

Not measured: a doubling at a high rate, or on separate machines.

## Cost

These figures are of a move from 3 nodes and 24 shards to 24 nodes and 192, all on one Intel Xeon (family 6, model 207) that was shared with other work.

Under 500 judged calls a second, with a node of each cluster killed during the switch, `lately promote` took 2.3 and 2.5 seconds in two runs.
Writes and checks paused for at most 2.3 seconds, and no promise was broken.

    go test ./internal/proof/e2e -run JudgedDoubling -double-to 24 -v

With 4 million events from `lately bench load --history 20`, and `lately bench --checks-per-s 300` running, the standby caught up in 9 seconds.
This is the memory of all three copies, in MB, from the nodes' metrics:

| | Objects | IDs | All that counts towards `--memory` |
| --- | --- | --- | --- |
| The old cluster, just before the switch | 150 | 20 | 257 |
| The standby, at the same moment | 150 | 158 | 495 |
| The new cluster, 12 minutes after the load has stopped | 149 | 0 | 321 |
| For comparison, a cluster that began with 192 shards, and has only the 4 million events | 144 | 6 | 333 |
