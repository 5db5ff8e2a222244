# Large posts that compete took a node past its memory

State: fixed

**Found by** a failure of `TestEveryKindAtOnce` in `internal/proof/verify/stress`: a node peaked at 446 MiB, where the manual allows 444. Release 18b4357 reached 498 in one of eight runs.

**Cause.** When one oversized request ended, several callers began to send bodies of 14 MB at once. Each buffer doubled as its bytes arrived, and most were refused at 8 MB and began again.
That made over 100 MB of garbage within one collection.

**Wrong guess.** The peak came just before the next oversized request, so the last one's pages seemed to blame. Returning them to the system first changed nothing: 2 of 32 runs still failed. A profile of the large allocations showed the bodies.

**Failed tries.** Growing a buffer eightfold past 256 KiB kept 32 runs under 385 MiB. But a caller that stalled then held far more than it had sent, and `TestLimits` failed.
Checking at each doubling whether the rest could still fit left one peak of 469 in 32 runs.

**Fix.** Once 256 KiB of a body have come, its announced size must fit beside those of its token's other large bodies. One that doesn't is refused while it is small. In 32 runs, four at a time, the highest peak was 425 MiB.
That is a thin margin: large answers make garbage too, and the heap's limit is soft.

**Test.** `TestEveryKindAtOnce` is unchanged, and showed the bug in about one run of 20. `TestATokensLargeBodiesMustFitTogether` holds the rule.

**Cost.** A caller that stalls in a large body keeps its own token's other large bodies out sooner. Small bodies and other tokens are not affected.
