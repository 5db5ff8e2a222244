# Large posts that compete took a node past its memory

State: fixed

**Found by** a failure of `TestEveryKindAtOnce` in `internal/proof/verify/stress`: a node peaked at 446 MiB, where the manual allows 444. Release 18b4357 reached 498 in one of eight runs.

**Cause.** When one oversized request ended, several callers began to send bodies of 14 MB at once. Each buffer doubled as its bytes arrived, and most were refused at 8 MB and began again.
That made over 100 MB of garbage within one collection.

**Wrong guess.** The peak came just before the next oversized request, so the last one's pages seemed to blame. Returning them to the system first changed nothing: 2 of 32 runs still failed. A profile of the large allocations showed the bodies.

**Fix.** Past 256 KiB, a buffer grows eightfold, up to the announced size, so a body that won't fit is refused while it is small. In 32 runs, four at a time, the highest peak was 385 MiB. The test is unchanged.

**Cost.** A caller that stalls in a large body holds up to eight times what it has sent, in place of twice. The bound on all arriving bodies is the same.
