# A full secondary and a dead primary stop a shard

State: [a limit](../inherent-limits.md)

Found by an independent tester.

**How it showed.** Another program kept one secondary's disk full through a burst, and the primary then died. The shard neither answered nor saved until that disk had room. Nothing was lost.

**Cause.** Only one copy can write. A write needs two, and so does the first entry of a new primary, before which it answers nothing.

**Why it is a limit.** One copy of three that can write is no majority. Free some space, or bring the dead node back, and the shard resumes by itself.

Writes can't go on without acknowledging what one disk alone has. Reads do go on if the healthy copy is the stand-in, and knows that its last entries have committed. Under load it doesn't: the dead primary may have acknowledged them, and a later primary may yet discard them. It could answer without them, with a flag, which is not built. [Telling the primary of each node's room](a-full-node-never-catches-up.md) was tried, and changed nothing.

Two ways to keep reads going were then built, and not kept. These are the simulator's seeds, of 20, in which a copy answered 10 s after the primary's death:

| | the shard was idle for 5 s | it was being written to |
| --- | --- | --- |
| as it is | 1 | 0 |
| A new primary that has applied all earlier entries answers before its own has committed | 2 | 0 |
| The stand-in is the copy that has room | 19 | 0 |

The first fails because the healthy copy is seldom elected at all. The second needs no election, but helps only an idle shard, and clients would still ask the planned stand-in first.

Two more were only reasoned about. The primary could tell its secondaries how far it has synced, so that the healthy one knows more to be committed. But it may always have acknowledged an entry after its last message.
Or the full copy could promise to vote for no log that lacks the healthy one's, in place of storing the entries. That promise must outlast a restart, so it needs a write to the full disk, and it changes the rule of elections.

**Test.** `TestAFailoverBesideAFullSecondaryResumesOnceThereIsRoom` in the simulator.
