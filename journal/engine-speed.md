# Where an update's time goes

**Decision.** The engine applies updates in groups, and asks for each group's cache lines together so that their misses overlap. Beyond
that it does less for each update: it uses a cheaper hash for its index, edits rows in place, and trims an object only once that is an eighth over.

Every copy applies every update, 46 for each check on three nodes, so the applier bounds capacity. The first aim was
250 ns an update, and the second to halve what the first round reached. **Neither was met.** The second round took 4,100
instructions to about 2,400, and the time down by about a quarter. [A page of figures](earlier-figures.md#the-engine) has the present
figures, and [a third round](engine-misses.md) followed this page.

## Measuring on a machine that won't hold still

One binary's time varied twofold within minutes, and the virtual machine has no hardware counters. Variants side by
side on different cores were useless: one that was 18% faster came out even. What worked was to record
the entries once, and replay them through two to five variants **on the same core at the same time**, each reading its
own thread's CPU clock. They then share every disturbance, and differences of 2% repeat. Cachegrind counted instructions
and mispredicted branches.

The machine has, in effect, no L3 cache: a pointer chase takes 4 ns over 512 lines, 26 ns over 8,192 and 125 ns over
16,384. And the host takes free pages back, so a fresh huge page costs 2.6 ns a byte, against 0.04 for one freed a moment
ago. That is 60 to 90 ns of every update while remembered IDs grow, and nothing once they expire as fast as they come.

## First round: looking ahead

Rows are separate runs, so only the large steps mean much. The first also had the generator running between its entries.

| change | ns an update, 4 to an entry |
| --- | --- |
| first version: look ahead 48 updates to slots, IDs and records | 1,600 |
| object definitions shared by shards; the shard's own fields and trees' leaves prefetched too | 1,030 |
| 5,355 instructions cut to 4,150 | 890 |
| prefetches in bursts; freed blocks traded inside the applier | 730 to 870 |
| the last, without looking ahead | 1,950 |
| the last, without huge pages | 2,230 |

**The shard is as cold as the record.** I had planned for three misses an update. With 384 shards and four updates
to an entry, the shard's struct, its copy of each object, its directory and its ID log's tail all missed too.

**A lone prefetch is not free.** I turned the batches into a smooth pipeline, one prefetch a step, expecting the misses
to hide behind the work. They still took 21% of the time. A throwaway probe in C behaved the same. My reading is that a
prefetch that misses the TLB holds up retirement until its page walk ends.

| 11 lines in 3 places, beside 265 ns of work | extra ns: 512 MB | 4 GB | 512 MB of small pages |
| --- | --- | --- | --- |
| no prefetch | 1,080 | 1,180 | 1,500 |
| each step prefetches for a later one | 170 | 340 | 630 |
| everything for 16 steps in a burst | 145 | 170 | 335 |
| **first lines in a burst, the rest step by step** | 70 | 150 | 280 |

**Go keeps a struct in registers only up to four fields.** A five-field struct that located a section was copied
through the stack in the hottest loop, and took 9% of the time.

## Second round: doing less

I expected misses to dominate, but 500 accounts in one shard, all in the cache, still cost 300 to 470 ns an update. No
function was above 7%, so the work had to go rather than get faster.

| work | how it was avoided |
| --- | --- |
| a SipHash of each key, 220 instructions | The index uses a keyed multiply hash, of 54. SipHash only decides which shard owns a key, and a key that has a record has passed that test |
| parsing the inputs twice for a record with trees, and each batch's header twice | A command that is no batch now ends the group, so the schema holds still, and inputs are parsed once, before the look-ahead |
| finding the slot and the ID line three times | The look-ahead's pointers are kept. A counter of splits and rebuilds says when they are stale |
| one scan of the ID line to search it, and one to insert | One scan answers both |
| a scan of a line for each ID of a new index | A line that is being built counts its own slots |
| dropping a sequence's oldest item at every write, which moves all the others | A sequence may run an eighth over its limit, and a table an eighth past its `keep`. Questions ignore the surplus, and the sweep takes it |
| decoding a table's header into twelve fields, to change one row | Rows that fit their columns are edited in place, through offsets that only the race build checks |

| Tallowmere, 320,000 events a second, 384 shards | mean ns an update | the old code, on the same cores |
| --- | --- | --- |
| all of the above but the kept pointers | 507 to 610 | 610 to 738 |
| with them | 519 to 600 | 641 to 746 |
| and without Go's nil tests | 456 to 485 | 603 to 653 |
| the final code at node share, 400,000 events a second, 192 shards | 468 and 484 | 607 and 624 |

**A nil test is a load.** Go checks a pointer to a large array by reading its first byte. Indexing a 4 KiB segment
therefore touched a second cache line, which nothing had asked for, and keeping the pointer moved that miss to where
nothing hid it: 47 ns. Slots are now reached by offset.

**Unchecked offsets cost one bug.** A shortcut in the unchecked varint reader lost its place on ten-byte numbers, which
only the int -2^60 produces, and looped for ever. The property test's random amounts never hit it; rereading the code
did. That reader is now tested against the checked one.

Halving the leaves of large sets made an update to 16 million members 9% faster, and one to 16,000 members 6% slower.
Nothing else moved, so I kept it. The larger set costs the engine 1.2 to 1.9 times the smaller, depending on the run.

## What didn't help

| tried | result |
| --- | --- |
| groups of 16, 32 or 128 updates instead of 64 | 7%, 2% and 1% slower |
| a record's other lines 2 or 8 updates ahead instead of 4 | the same |
| real loads instead of prefetches in a burst, in case prefetches were being dropped | 4% slower |
| prefetching to L2 only, or as non-temporal | 20% slower; 1% slower |
| a fixed eight prefetches a record, to save the loop's two mispredictions | the same, and 2% slower for larger records |
| reading a leaf's length first, and fetching only the lines needed | 1 to 2% slower, and reads 4% |
| a burst of first lines for each level of the trees | 0 to 5% slower |
| leaves of counters half as large | 2% slower |
| sorting an entry's updates by entity type, to help branch prediction | 684 to 673 ns, and 763 to 767 |
| `GOAMD64=v3` | 1% faster |
| a profile-guided build | 4% faster; it belongs to the binary, not to this package |

## Only reasoned about

- **A tail of raw updates in each record**, folded in when it fills. Appending is cheap, but each update must still be
  folded, so I counted about 930 instructions against 1,030, and every read would have to merge the tail.
- **No ID index on secondaries.** The primary applies first, and could tell them which updates were duplicates. That
  would save about an eighth of the applier's time and a fifth of the IDs' memory. But a promoted copy would first have to
  build its index, about a second for a node's primaries at node share, and the protocol would carry outcomes.
- **An ID index that doubles** would be rebuilt half as often, for 2 more bytes an event, which the budget lacks.

## Reads

A read waited in turn for its shard, a directory entry, a slot and a record. A busy connection delivers several at once,
so the node now asks for each of those for up to 16 queries before it answers any.

| queries that arrive together | 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| ns a query, in two runs | 1,111; 1,283 | 766; 832 | 702; 746 | 673; 720 |

## What is left

About 150 ns of waiting for memory, at some 13 lines an update, and 2,400 instructions, of which no function has 6%.
A node's applier is a further 1.6 times slower than this replay, on cores that are all busy and often interrupted.
