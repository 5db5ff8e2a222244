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

**What remains.** Steps are admitted until the primary sees the shortage, which is why the peaks above pass so small a budget. An import's peak was 84 to 98 MiB in the same runs.

**Tests.** `TestObjectsReturnToMemoryOnlyWhileItHasRoom` (`internal/engine`), and the property test, some of whose merges postpone returns. `TestRepairsAndErasuresWaitOnlyForMemoryThatMergesWillFree` (`internal/requests`).
