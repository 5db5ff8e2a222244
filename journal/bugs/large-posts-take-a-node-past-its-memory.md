# Large posts that compete took a node past its memory

State: fixed

**Found by** a failure of `TestEveryKindAtOnce` in `internal/proof/verify/stress`: a node peaked at 446 MiB, where the manual allows 444. Release 18b4357 reached 498 in one of eight runs.

**Cause.** When one oversized request ended, several callers began to send bodies of 14 MB at once. Each buffer doubled as its bytes arrived, and most were refused at 8 MB and began again.
That made over 100 MB of garbage within one collection.

**Wrong guess.** The peak came just before the next oversized request, so the last one's pages seemed to blame. Returning them to the system first changed nothing: 2 of 32 runs still failed. A profile of the large allocations showed the bodies.

**Failed tries.** Growing a buffer eightfold past 256 KiB kept 32 runs under 385 MiB. But a caller that stalled then held far more than it had sent, and `TestLimits` failed.
Checking at each doubling whether the rest could still fit left one peak of 469 in 32 runs.

**Fix.** Once 256 KiB of a body have come, its announced size must fit beside those of its token's other large bodies. One that doesn't is refused while it is small. In 32 runs, four at a time, the highest peak was 425 MiB.

**The garbage of large answers** left that margin thin. While a post of tiny fields is decoded, the live heap alone is at its limit, which is soft, and a collection takes 300 ms on busy cores.
Each answer that passes through the HTTP interface leaves two copies, and its budget went to the next request at once, so the heap grew by 75 MiB within one collection. `GOMAXPROCS=32` on four cores shows it best.

So while the heap is past its limit, a request that holds 2 MiB or more stays charged until a collection has ended, and a node waits for one before it builds a large answer (`heaplimit.AwaitRoom`).
The second alone changed nothing measurable, since most of the garbage came from answers that other nodes had built. With `GOMAXPROCS=32`, two runs at a time, the highest peak was
387 MiB in 28 runs before, 410 in 16 with only the second, and 367 in 32 with both. The mean fell from 340 to 324. What is left is mostly live: 93 MiB for that post's fields, and 83 for connections' buffers.
Sparing an answer's second copy with `unsafe.String` lowered the mean by 8 MiB and the highest peak not at all, so it was dropped.

**Test.** `TestEveryKindAtOnce` is unchanged, and showed the bug in about one run of 20. `TestATokensLargeBodiesMustFitTogether` holds the rule, and `TestOnlyAHeapPastItsLimitIsCollected` the wait.

**Cost.** A caller that stalls in a large body keeps its own token's other large bodies out sooner. Small bodies and other tokens are not affected. Past the heap's limit, large requests and answers take a collection longer, so more of them are refused.
