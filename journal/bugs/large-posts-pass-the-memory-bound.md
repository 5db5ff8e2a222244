# Large posts took a node past its memory bound

State: fixed

**Found by** the project's own `TestLargePosts`, which failed about one run in 30: twelve posts of 13 MiB took a node to 308 and 313 MiB, against a bound of 304.

**Cause.** There were three, and the test's two cases met different ones. A sampler of the runtime's memory metrics, with a heap profile at the peak, told them apart.

1. With long strings, five requests' texts were live at once, though only one is served at a time. The client takes a spare write from the end of a list, and left its
   pointer in the list's array. A write that had grown large was not put back, so that slot kept it, its call, the call's results and the whole request that their IDs point into.
2. Each link to a peer kept a buffer as large as the largest entry that it had ever sent: 46 MB for two peers.
3. With tiny fields, decoding takes about 77 MB in one piece. The last request's piece was garbage, but not yet collected, and the heap's limit is soft.

**Fix.** The slot is cleared, a link drops a buffer of over 1 MiB, and the one request that is served outside the budget begins with a collection.

**A wrong turn.** The collection was the first guess. It was tried alone, on both cases together, showed no gain, and was taken out: the first cause hid it. After the
other two fixes the tiny fields still reached 307 MiB, and it went back in.

| tiny fields, 25 runs of each, side by side on a busy machine | peak, MiB |
| --- | --- |
| without the collection | 242 to 313 |
| with it | 216 to 244 |

With long strings the peak was 250 to 281 MiB in three runs before, and 248 to 270 in eight after. It is then the heap's own limit and the program's pages.

**Tests.** `TestLargePosts` is unchanged. `TestTheClientKeepsNothingOfALargeCallThatHasEnded` (`internal/transport`) failed 20 of 20 runs without the first fix.

**Cost.** One collection for each request that needs over half of the budget for requests, which is 32 MiB at the least.

## On a node that is short of CPU

`TestLargePosts` failed once on a crowded machine, at 321 MiB against its 304. With five copies of it on two cores, two of ten logged peaks were 309 MiB, and the rest 260 to 270.

The likely cause is in Go's runtime: while the collector takes half of the CPU, an allocation no longer returns free pages to keep the memory limit. So the collection before each oversized request now returns them too.
In the same crowding, 15 runs then peaked at 251 to 276 MiB. That is too few to prove it. Most runs of both sets also passed the test's minute, which so little CPU doesn't allow.

## On the primary of the large command

It failed again on a crowded machine, at 372 MiB. The peaks fell into two groups, near 240 and near 290. Profiles showed why: all of a post's updates for one merchant form one command of 10 MB, and a node that is also that shard's primary held about ten copies of it.

Three copies now go sooner: the request's body once it is decoded, a link's buffer once the socket has it, and the log's second copy when its batch grew. That wasn't enough, since the collector began with 55 MB of the encoder's garbage in the heap. So the heap's limit is 48 MiB lower.

| long strings, nine copies of the test at once on a busy machine | runs | peaks of the upper group, MiB |
| --- | --- | --- |
| without the body | 9 | 284 to 310 |
| and without the link's buffer | 18 | 269 to 299 |
| and without the log's copy | 18 | 270 to 313 |
| and with the lower limit, given as `GOMEMLIMIT` | 18 | 264 to 274 |

A healthy node's heap is far below either limit. Under large requests it now collects more often, which wasn't timed.
