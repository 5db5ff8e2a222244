# The computing of a check

**Decision.** Applying stays as it is. An overlay gets flat maps and is kept only from 16 pending updates on, and an answer reads the clock once less.
That takes 6% off answering, and about 2% off a node. **The aim was a third, and it is missed.** No function of this work has 1% of a node, and nothing that we could move or batch helped.

All figures are from an Intel Xeon (family 6, model 207) without hardware counters, which other work shared.

## Where it goes

These are shares of the nodes' samples by `perf`, with 192 shards. The first column is a62ed3f7 on three nodes at 65,000 checks a second, which took 90 µs each, with 50 events of history for each account.
The second has the changes below, on six nodes in three zones at 62,500, with 30 events.

| | three nodes | six, in zones |
| --- | --- | --- |
| applying 46 updates | 24.8% | 18.4% |
| of which parsing and hashing | 2.8 | 2.2 |
| answering and admitting, with the sealing of answers | 29.5% | 22.0% |
| of which the pending list | 2.9 | 2.0 |
| the overlay | 5.0 | 3.3 |
| the questions themselves | 3.2 | 2.4 |
| admitting the check's event | 2.8 | 2.4 |
| in all parts: locks and atomics | 5.8 | 6.0 |
| prefetching | 6.5 | 4.3 |
| the first touch of fresh pages | 1.0 | 1.0 |
| spinning for a lock | 0.4 | 0.3 |

So applying takes 22 µs on real nodes, and 19 to 21 in `roundbench`, with one core and no sockets. **We had expected cold misses to be the difference, and there is hardly one.** Prefetching already hides them.

**A sale's merchant costs nothing more.** In a sale on three nodes, the overlay had 4.4% and spinning 0.5%. In `roundbench`, with 35% of the checks at one merchant, answering took 1.79 times as long as the host's steps, against 1.77.

## The limit

By Callgrind a check takes 261,000 instructions in `roundbench`, which runs them in about 48 µs.

- **An update takes about 2,600 instructions and 0.42 µs.** Its slot, its line of the ID index and its record are three misses, at about 8 ns each in a burst. So memory would allow a tenth of that time, and the instructions are the limit.
  We read the machine code of the parser, which has a fifth of them. It is some 500 in a straight line, for two hashes of the key, the ID's place, a claim and the inputs. Perhaps 100 could go, which is 0.6% of a node.
- **A query takes about 17,000, and runs through about 100 KB of code,** in over a hundred functions. That is three times the first-level cache, so each query fetches all of its code again. It runs 4 instructions in a nanosecond, where applying runs 6.

## What each change gains

Four builds of `roundbench` took turns on one core, three times. Equal builds differ by up to 3% with their place in memory, so the figure is the time of answering divided by that of the host's steps, which didn't change.

| | each run | mean |
| --- | --- | --- |
| before | 1.74; 1.77; 1.79 | 1.77 |
| an overlay is kept from 16 updates on, and not from 8 | 1.72; 1.72; 1.76 | −2% |
| flat maps that are emptied in constant time, and sorted lists that try their ends first | 1.68; 1.70; 1.73 | −4% |
| both | 1.63; 1.67; 1.68 | −6% |

A kept overlay judges every update of its entity, and later takes it out again. An account with eight pending updates gets about one check in that time, so it is cheaper to start anew.
In one run, thresholds of 4, 8, 20 and 48 gave 19.8, 18.4, 17.9 and 18.8 µs of answering.

Two changes were only sized, from the profiles. Each reading of both clocks takes 0.26% of a node, and a query now has three, where it had four.
An entry of over 64 updates no longer hashes each key again for its filter of changed entities, which took about 0.2%, and didn't show in `roundbench`.

**What the release's fixes had added** was nothing in the engine. A JSON record whose time is a number had become half as dear again to read, which was 4.5% of such a replay:
each time was converted from all four units, to see whether it meant "never". Thirteen digits are now taken first.

## What failed

| tried | result |
| --- | --- |
| [The queries of a batch as coroutines](../experiments/queries-in-stages.patch), which wait for one another between stages, so that each stage's code is fetched once | Answering took 19.3 µs with no stage, 21.1 with two places to wait, 22.1 with three and 23.1 with six, against 17.7. Switching costs more than it can save. |
| Secondaries that apply every 144 ms, up to 16 KiB | Nothing at 50,000 checks a second. At 15,000, applying took 23.2 µs against 24.1. A successor would have three times as much to apply. |
| All of a running node's memory moved into huge pages, from outside | Applying took 9.0 times as long as its parsing, against 8.8 before. The move overloaded the nodes, so this shows only that no large gain is there. |
| Faulting small pages in 16 at a time | 1.26 µs a page against 1.71, in a probe in C. That is a quarter of 1%, and only while a node grows. |
| A build without its profile, so that less is inlined and the code is smaller | Answering and applying each took 4% longer. |

These were only reasoned:

- **Stages without coroutines.** Two thirds of a query's code runs under its shard's lock of pending updates. A loop would have to hold the locks of a whole batch, and in a sale every batch has the merchant's.
- **Prefetching between the updates' parsing, and not in bursts,** could hide 2% here. On the AMD machines a lone prefetch [costs 200 ns](engine-misses.md), so it would lose there.
- **An item that arrives out of order** costs a walk through its whole run, which is 1 to 1.5% of a node. Each item's length leads to the next, so only a format that parses backward would help.

## What stands in the way

The work is spread evenly, and is done three times. A third less would need a copy that doesn't apply, or a compiled form of the usual check that repeats the logic of the general one.
The largest saving left is in [the number of shards](default-shards.md).
