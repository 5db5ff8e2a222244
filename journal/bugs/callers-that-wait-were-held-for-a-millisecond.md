# Callers that wait were held for a millisecond

State: fixed

**Found by** an independent tester, in 5de36c5f. No release had it.

**How it showed.** One caller that waited for each check that saves after got 2,518 checks a second from one node, where a62ed3f7 gave 15,722. Three callers got 7,382 from three nodes, against 24,698.

**Cause.** A node [let its batches gather](../fuller-forwards.md#gathering) if it had over 10,000 a second, which such callers reach on an almost idle node. They send nothing until they are answered.
So the loop slept, and `epoll_pwait` rounded the 0.4 ms up to a millisecond.

**Fix.** A node that has slept through over a fifth of its recent gathers takes its batches at once for a second. One more such gather then begins the next pause.

| checks a second | callers | a62ed3f7 | with the bug | fixed |
| --- | --- | --- | --- | --- |
| one node | 1 | 12,210 | 2,508 | 10,675 |
| | 3 | 21,082 | 6,624 | 22,470 |
| | 8 | 33,000 | 31,248 | 29,106 |
| | 32 | 39,852 | 31,390 | 38,204 |
| three nodes | 1 | 3,383 | 3,380 | 4,492 |
| | 3 | 8,172 | 4,662 | 10,240 |
| | 8 | 9,487 | 7,394 | 15,913 |
| | 32 | 29,474 | 20,762 | 30,586 |

Each cell is one run, on a crowded Intel Xeon (family 6, model 207), where a62ed3f7's own runs differed by up to a factor of two. Only a62ed3f7 was built with its profile.

**Cost.** Such callers still wait for about eight gathers when they begin, and for one in each second. A few dozen of them may keep a node gathering, since it seldom sleeps.

**Test.** `TestBatchesDoNotGatherForCallersThatWait` in `internal/replicaset`. `TestBatchesOfAnOpenLoadGatherInSpiteOfStalls` guards the other side.
