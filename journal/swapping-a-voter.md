# Swapping a voter

**Decision.** While one copy replaces another, the two share one vote, which counts only if both give it.

## The problem

A move went from three voters to four and back. Both of its ends are usually in one zone, which then had two votes of four, so [its failure stopped the shard](bugs/a-zone-that-fails-during-a-move-stops-shards.md).
In a rebalance, that was so for some shard in about one moment of three.

## Options

| option | verdict |
| --- | --- |
| Remove first, and then add | Two voters stop if either of two zones fails. |
| Shorten the time with four | It can't be zero, and a primary that leaves must hand over within it. |
| Pause moves before a planned stop | No help with a failure. |
| Joint consensus with two lists of voters | Right, but every rule that counts voters would have to count twice. |
| **One shared vote** | For one replaced voter, these are the same majorities: of A, B, C and D, they are AB, ACD and BCD. One function computes them, and all rules call it. |

A swap is written as three more numbers in the list of voters, so the formats of other entries and checkpoints stay as they were. A primary logs one only once the map has rules 6.

## What it changes

- A swap has a majority of two among four voters. Removing a third voter in one step would allow a majority that misses those two. So a swap ends first: one of its voters goes, or both get a vote. The model loses a committed entry in eight steps without that rule (`swap-ends-first`).
- The two voters of a swap don't meet every majority. A suspect that has heard only from them hasn't heard enough, and reads would wait during a handover from one to the other. So a primary that leaves prefers another successor.
- The status and the planner still count four plain voters, which errs toward caution. After a zone's failure the primary ends the swap at its next tick.

## What was checked

The model's first search mixed swaps of any voter with plain changes. With a lost disk it passed 22 GB unfinished, so swaps of the primary and of a secondary now have scenarios of their own.

These hold, with the millions of states for a swap of the primary and of a secondary:

| with | primary | secondary |
| --- | --- | --- |
| quorum reads | 0.9 | 0.8 |
| leases | 12 | 12 |
| two reboots and vouching | 47 | 47 |
| a receipt and its old disk | 54 | 51 |
| a lost disk | 70 | 63 |
| a deletion and three epochs | 17 | 16 |
| pledges | 41 | 40 |

A deletion together with a lost disk has not been searched with swaps, and nor have five voters. The simulator runs both.
