# Where a node's bytes are

**Decision.** No new encoding. The aim was 1,900 bytes an account after a day, and **it was missed:** larger inline objects took the
[measured figure](earlier-figures.md#against-the-second-release) down by 4%.

## An account after a day

100,000 Tallowmere accounts with 576 events each, counted in their blocks:

| | bytes an account |
| --- | --- |
| the cards' sets of merchants | 519 |
| the account's sequence, of which names are 167 | 490 |
| the cards' `spend` | 274 |
| other sets and counters | 202 |
| notes of the import's chunks | 142 |
| keys, and the headers of records and sections | 105 |
| the index, rounding, and the trees' nodes and counts | 144 |
| all blocks | 1,876 |

Two parts of the usual figure belong to the benchmark. The notes exist only because the history was imported. And the pool's partly filled slabs and spare chunks
take about 10 MB whatever its size, which is 100 bytes an account at this population. The figure also depends on the sweep: with 150,000 accounts it was 2,150 after three passes, and
1,996 after six.

Keeping tables in their records up to 4 KiB then made it 1,961. With 625,000 accounts it was 1,966, so a larger population doesn't close the gap.
A day of live events leaves no notes, and gave 1,956 after three passes, where the import gave 2,073.
A quarter of the slack that the sweep leaves among slabs saved 7 to 10 bytes more. I dropped that, since a busy node would move more blocks for it.

## The encodings that I didn't build

An earlier count on real state gave these savings.

| | bytes | its price |
| --- | --- | --- |
| one byte for an item's common words and its shape | 112 | A sequence's answer is a copy of its stored bytes, so every answer to an older client would be re-encoded. |
| counters' rows as varint gaps and values | 72 | A late event or a window's start could no longer be found by binary search. |
| a dictionary of members and names | 355 | Erasure must reach it, and each snapshot needs its own cut of it. |

Each also needs both encodings in one process, since a node must send checkpoints of the old format until all nodes are upgraded, and must open old backups
for good. The first two would save 9%, and make slower the paths that [had just missed their aim](engine-misses.md). I could not have shown them safe through a
rolling upgrade in the time that I had. The size at which an object leaves its record needed no new format, since copies already differ in that.

## Outside the pool

A node at node share held about 450 MB more than its pool. I traced a smaller one: 600,000 accounts, 4,000 checks a second in the `service` shape, and
174 MB of log since its checkpoints.

| | MB |
| --- | --- |
| the program's own pages | 25 |
| live heap: the log's index, 32 bytes for each entry of the tail | 18 |
| live heap: hashes of recent batches | 13 |
| live heap: the ledgers | 10 |
| live heap: buffers and the rest | 22 |
| garbage and unused heap | 118 |
| all | 206 |

Only the log's index grows with the node's size, since the tail may be half of the state. By calculation, a tail of 1.3 GB has 135 MB of it. The collector then lets
garbage grow as large as the live heap, which makes about 390 MB, and more while the index's slices have spare capacity. I didn't confirm that at node share.

A slot of the index now takes 16 bytes. Its epoch is shared with its neighbours, and its stamp and size count from a shared origin. Its address stays whole, because
a stuck entry can move anywhere in the log. Indexing only every few entries would save more, but a shard's entries lie far apart in the shared log, so nothing could find the others.

The same load, with 107 MB of tail, and with frames and entries recycled:

| | MB |
| --- | --- |
| the program's own pages | 25 |
| live heap: the log's index, with spare capacity | 5 |
| live heap: hashes of recent batches, of 13 when full | 9 |
| live heap: the ledgers | 6 |
| live heap: buffers and the rest | 19 |
| stacks, and the runtime's own tables | 12 |
| garbage and unused heap | 137 |

So a node holds about 75 MB, a twentieth of its tail, and the collector's headroom. With a tail of half the state, that is within a tenth of the pool only from about 2.7 GB on,
by calculation. The headroom is two thirds of it, and is the price of rare collections. A seventh of all allocation was for status reports, whose lists of copies are now sized once.

A [busy node with 3 GB in its pool](earlier-figures.md#memory-and-disk) then held 13 to 14% more, so **that calculation was too kind.** Its log's index took 97 MB for 1.2 GB of tail,
a twelfth, since entries are small at 5,000 checks a second and the slices keep spare capacity. The collector doubles that. Two cures remain untried:
a floor below 100% for the collector's headroom, and an index outside the Go heap.
