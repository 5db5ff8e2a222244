# Objects on disk could all come into memory

State: fixed

**Found by** one node with `--memory 64MiB`, 8 shards and about 170 MiB of data files, in which each of 14,000 cards had an event on each of 13 days.

**How it showed.** Three ordinary commands took the node far past its budget, and it refused live events meanwhile. With a real year of data, each would have exhausted the memory of every node at once.

| Most memory seen in use, MiB (one run each, on a busy machine) | Before | After |
| --- | --- | --- |
| A repair of one day | 258 | 72 |
| An erasure of a shop that every card's sequence names | 192 | 104 |
| `store: memory` | 192, for good | 45 |

**Cause.** A removal or a redaction adopts the whole entity, and only a merge takes it back. Commands adopt faster than merges write, and nothing held them back, since in memory they only ever free some.
A move back to memory never looked at the budget.

**Fix.** A primary refuses the steps of repairs and redactions while any of the shard's nodes is in its reserve and its own merges are behind. The tools wait and send them again.
A merge that begins while memory is nearly short keeps returning objects in its file, and the range still owes their return.

**Rejected, without a trial.**

- Refusing those steps whenever memory is short, as with imports. An erasure must work then, and a repair may be what removes a flood.
- Waiting for merges before each adoption. That would hold up the shard's live events too.
- Stopping all merges of a shard whose objects can't return. Only merges free its deferred updates and purge its files, so it would never recover.

**A second round.** A review found that those peaks still passed the budget, and that live events were refused for seconds. On three nodes of 64 MiB, with one run or two of each:

| Most memory seen in use, MiB | Import | Repair | Erasure |
| --- | --- | --- | --- |
| With the first fix | 71 | 91 | 106 |
| Commands wait from seven eighths of the reserve's start, for any of the shard's nodes, and edit 32 entities at most | 61 to 91 | 62 to 66 | 63 to 64 |
| Also, a merge frees dead trees, and an import makes no entity busy | 43 | 47 | 46 to 48 |

We had guessed that only the signal was late: it came at the reserve, with a heartbeat up to 100 ms later, and knew only the primary's merges. A node now tells its peers in the step in which it passes the threshold.
That was not enough, and a trace showed why. Memory stayed full with nothing left to merge, since evicted trees waited for the sweep. And an import's third day made every card of a shard look busy, so that all were adopted within 100 ms.

No live event was refused in the last two runs. The cost is time: at this small a budget, the repair and the erasure take roughly twice as long.

**Tests.** `TestObjectsReturnToMemoryOnlyWhileItHasRoom` (`internal/engine`), and the property test, some of whose merges postpone returns. `TestRepairsAndErasuresWaitOnlyForMemoryThatMergesWillFree` (`internal/requests`).
`TestAnImportBringsNoFiledEntityIntoMemory` and `TestAMergeFreesItsEntitiesMemoryWithoutASweep` (`internal/engine`).
