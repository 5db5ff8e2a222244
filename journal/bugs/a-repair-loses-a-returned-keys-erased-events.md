# A repair lost the erased events of a key that had returned

State: fixed

A key paid during a split, was erased, and paid again in the next bucket before its erasure's search. A repair of the open bucket then left the first payment out of the group without a value, and the answer was complete.
It took a late cutoff on that shard: the key's own, or that of another erasure which ran at the same time. A tester found it by reading. No release has such counters.

**Cause.** A write moves a group's buckets to the group without a value if the group has no event after the cutoff. The split's notes must move with them. But the group may be on disk,
so the code guessed which write that was, from what the shard knew of the key's returns. This was the [third](a-second-repair-takes-a-returned-keys-events.md) wrong guess.

| Option | Verdict |
| --- | --- |
| Move no notes, and leave that one counter incomplete until a further repair | Built first, and a little shorter. But the advised second repair then failed to finish in 8 of the 40 seeds of `TestTheWhole`, and a third costs another day's export. |
| **Note each group's latest time in the split** | Chosen. The notes then move under the very condition under which the buckets do. |

**Fix.** That costs one more note for each group, only during a split. It replaces both earlier mends, the mark of a move and the move of single minutes.

**Tests.** `TestARepairOfAnOpenBucketLosesNoEventOfAKeyThatReturnsInTheNextBucket` has this case. `TestErasuresAndRepairsOfOpenBucketsLeaveEveryGroupRight` draws erasures as of any time, also within one another,
and repeated repairs. It finds the first of the three bugs in 15 of 200 seeds, three of them among its usual 40, and didn't find this one in those 200. It passed 1,000 seeds with the fix.
