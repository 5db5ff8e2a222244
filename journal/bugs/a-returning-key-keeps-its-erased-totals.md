# A key that returned during its erasure kept its erased totals

State: fixed

In a counter by a field, a key's event after the cutoff joined the bucket that had its erased events, if it came before the search. The search can't divide a bucket, so it left that one with the key, unflagged.
It did so even if the key returned in a later bucket. Sequences and sets are exact there, however long the search takes: an item has its own time, and a write notes [a member's return](../erased-members-of-sets.md).
`TestSetsAndSequencesKeepErasedEventsFromAKeyThatReturnsDuringItsErasure` shows that for a return before each of an erasure's commands, in memory and on disk.

| Option | Verdict |
| --- | --- |
| Flag the bucket | One customer would flag a large merchant for a whole `keep`. |
| Note the later events' total, and subtract it in the search | A minimum or a maximum can't be subtracted, and a repair would have to know the note. |
| Run the search's edit before the write | For a counter on disk, an update would read a file. |
| **Put the cutoff into the later event's input** | Chosen. A write that finds the group no later than the cutoff first joins it to the group without a value. A deferred update carries the cutoff along. |

**Fix.** That is `grouperasure.go`. It needs a group's time to be no earlier than its events, so a repair that removes its newest buckets now dates it at the end of the last one left, and not at the start.
While the blocklist has an erasure within the counter's `keep`, each such input costs a search of that list. We didn't time it.

A repeated erasure can come after the key has returned. The cutoff's bucket then loses the key, and that counter is incomplete until a repair, as a set's answers about the member are.

**What went wrong.** The first draft's deferred inputs failed the check of a snapshot, which allowed no third cell. `TestTheWhole` found that.

**Tests.** `TestAKeyThatReturnsBeforeTheSearchGetsNoneOfItsErasedEvents`, `TestARepeatedErasureFlagsAGroupsBucketThatItCannotDivide`, and a case with a repair of an open bucket. The oracle of `TestTheWhole` had joined
all keys that were ever erased, and now demands each group exactly.
