# Cold memory on the way of an answer and an update

**Decision.** The structures around the engine touch fewer cache lines, a paced node sweeps less often, and the build's profile is renewed. By their parts, these save about 5% of a
node's CPU, and by the totals about half of that. The sweep should save up to 4% more. **The aims needed far more, and were missed:** applying costs what it did. Huge pages for Go's heap and lagging secondaries each gained 2 or 3%, and lengthen the tail.
Secondaries now do [apply their small entries together](cheap-shards.md), every 48 ms.

## The problem

A fleet must answer a check in 330 µs of the whole machine, and three nodes in about 100 µs of their own. The nodes alone took about 380 and 160 to 200.
These are shares of the nodes' CPU by `perf`, on two cores of a busy AMD Zen 5 virtual machine, in the `service` shape:

| | 13 nodes, 4,000 checks a second, 327 µs each | 3 nodes, 8,000 a second, 206 µs |
| --- | --- | --- |
| the kernel: packets, wake-ups, the log | 38% | 46% |
| the engine's applying | 13% | 14% |
| the pending list and the overlay | 5.8% | 7.9% |
| counting hot entities | 2.6% | 1.9% |
| gathering, claims and acknowledgements | 2.7% | 3.8% |
| the roster and the client's rights | 1.0% | 1.3% |
| the rest of answering and admission | 10% | 10% |
| the host's steps | 7.2% | 6.4% |
| the sweep, during a pass | 3.3% | |

Outside the kernel, only prefetching and `memmove` had over 1.2%. Nearly every costly line was the first load of some memory, or the lock or unlock after a store to it.

## Measuring

**Comparing runs in turn misled us.** We divided user time by kernel time, to cancel the machine's drift, and two runs against three showed huge pages saving 14% of user time.
But that ratio moved between 1.44 and 1.78 with the machine's other work, and the true gain was a third of that.

So half of one cluster's nodes ran each build, through a script given to `--binary`, and we summed the samples by build. A part's samples then repeat to about a tenth.
The total repeats only to about 2%, since the nodes hold different hot keys.

## What each change gains

Figures are a part's user time in thousandths of the same nodes' kernel time, so 27 are 1% of a node. Each is one run of 16 nodes, or where marked two runs of 4.

| change | before | after |
| --- | --- | --- |
| Hot entities are counted in a flat table of hashes, and their keys lie in one buffer. A node allocates 7.3 objects for each check, where it did 8.9. | 75 | 33 |
| A small overlay has no maps. | 88 | 75 |
| Pending updates are listed by tags of 16 bits and by offsets, and an applied entry is walked only if there are hints. | 79 | 66 |
| A session remembers the roster that lists it, and equal rosters share an address. | 11 | 0 |
| Acknowledgements wait inside the session, and answers are written to a borrowed buffer. | 29 | 22 |
| Admission prefetches the open entry's ends (4 nodes). | 29; 36 | 21; 28 |
| The applier prefetches the end of the claims (4 nodes). | 25; 27 | 16; 19 |
| The pending list prefetches its entries (4 nodes). | 90; 105 | 75; 105 |
| Rights that never change need no closure (4 nodes, no TLS). | 12; 13 | 0; 0 |
| The build's profile is renewed, with a fleet and its callers: the engine, in three runs. | 380; 378; 388 | 363; 364; 367 |

**The totals show less than the parts.** The first four rows save 79 by their parts, and all user time fell by 37. For the fifth it didn't fall, for the next four by 55 and 3, and for the profile by 88, 0 and -5.
Some of a miss that one part avoids is paid by the next that touches the line. The fifth row stays because an idle connection now keeps no buffers for replies.

Two changes were not timed by themselves. A paced node starts a sweep every two minutes, where passes 20 s apart took 3% of its CPU for most of the time, and 17 of 322 µs a check with 96 nodes and 6 million accounts on a Zen 3. It still hurries when memory is short.
And a slice of an ID index's rebuild takes 128 KiB of fresh memory in place of 512. In 7 s of 16 nodes, applying never held a thread for over 0.8 ms.

## What lost

| tried | gain | why not |
| --- | --- | --- |
| Go's heap in huge pages, by `MADV_COLLAPSE` | 3% of a node for the whole heap; none seen for [its first 40 MiB, a page a second](../experiments/heap-in-huge-pages.patch) | Of 206 moves the median took 5 ms of CPU, and the longest 210. |
| the program's text in huge pages | none | This kernel had mapped it so already. |
| the pool always in huge pages | 12% and 6% of the engine, or 1% of a node | [Each holds a shared core for 5 ms](fresh-memory.md). |
| secondaries that apply every 100 ms, not 10 ([as before](../experiments/lagging-secondaries.patch)) | 12% of the engine, or under 2% of a node | Applying comes in bursts four times as long, and a stand-in must first catch up. |
| prefetching a class's next free block at each allocation | none | The stall moved from the copy to the prefetch, which waits alone for its page's translation. |
| prefetching those of all small classes in each group's burst | none | |

## The roofline

In the fleet the engine's applying is 14.1% of a node, or about 1.1 µs an update. Of that, writing the objects is 5.1 points, prefetching 2.1, the IDs 1.1, parsing 1.0 and splitting the index 0.7.
With everything in the cache an update takes [0.3 to 0.47 µs](engine-speed.md), and its four pages add at least [30 ns each](engine-misses.md). So a perfect applier of this format would save about half, or 7% of a node.

That bounds the designs that we didn't build. Secondaries that take the primary's verdicts and keep no ID index would save two thirds of the IDs' share and of a third of the prefetching, about 1.2%.
A promoted copy would then have to build its index before it could answer. Sorting a batch by key gains only where a key repeats within it, and those records are in the cache already.

On three nodes, the 46 updates of a check take at least 20 µs, and take 26 to 29 today. The kernel took 80 to 95 µs at the low rates of these runs. So no applier brings a check to 100 µs while packets and wake-ups cost that much.
