# Interfaces and tools beside the sixth release

**Decision.** All figures of [the page of interfaces](../docs/interfaces-speed.md) were taken again at 58aef5b7, in turn with a680ff8b. Three things had become slower, and ship that way: an import beside live checks, a lone check, and a replay's CPU.

## The problem

That page cited four commits, some unnamed builds and three kinds of processor, and half of its tables had one run. Hardly any compared this release with the last, so nobody had seen those three.

The machine was an Intel Xeon (family 6, model 207) with 32 virtual cores. The runs had 15 of them, while other work kept the rest busy. Equal runs differed by up to half, and some lone calls by five times, though the host stole under half a core on average.
Time on those cores ran out. So Java's narrow calls, alerts and the lost region ran on 15 others, with a load average of 60 to 100. Imports of CSV and Parquet, and replay beside DuckDB, were not taken again.

## An import beside live checks

Three nodes on six cores took 3 million events beside 10,000 checks a second.

| build | events a second | checks' p99 meanwhile, ms |
| --- | --- | --- |
| a680ff8b | 385,000; 247,000; 308,000 | 5.3; 5.0; 4.6 |
| 58aef5b7 | 178,000; 199,000; 185,000 | 4.5; 3.5; 4.0 |
| that, but its bulk appliers ignore late answers (a throwaway build with no profile, one run) | 274,000 | 4.2 |

So [pacing by late answers](pacing-by-late-answers.md) explains about four fifths of the added time. It halves an applier's share for each 10 ms that has one answer over 4 ms, and takes half a second to double it.
Here that is too careful. While chunks were sent, each second's p99 was mostly 1 to 2 ms, and about 0.8 without the pace, in that one run. The worst seconds were the import's first three or four, which is when the importer reads its file on the load's cores.

The next things to try are a pace that goes by the share of late answers, and leaving imports to the [spacing of their chunks](bulk-work.md#imports-beside-live-traffic) alone. Either must be tried on the bad day's fill, which the pace also governs.

The row first had 5 million events. a680ff8b took 15 and 17 s, and 58aef5b7 took 26 s, which outlasted the load and so failed the run. A second run failed too, at 32 s, beside the whole suite of tests. The row was then cut to 3 million.

## A lone check

Go's narrow check took 50 to 69 µs, against 34 to 50, and its wide one a third to three fifths longer in each pair. We first suspected the client, which now begins with datagrams.
Crossing the builds on crowded cores showed that the nodes decide the narrow check's wait. These are the medians of single seconds, in µs:

| | the earlier client | this client |
| --- | --- | --- |
| the earlier nodes | 85 to 101 | 52 to 84 |
| these nodes | 168 to 273 | 109 to 205 |

Their profile has frames to and from peers, and they sent as many packets for about half as many checks. That is [the confirmation of each answer](the-tail.md), which lets a failover skip the lease. The same trial of the wide check was lost in the noise.

The wide check's profile showed a plain mistake too. For an event with no time, the client made an error for each answer and threw it away: 213 allocations in place of 7, and 22 µs. That is mended since.

## Replay

Its CPU for an event was higher in all six pairs, of which four ran on crowded cores. In µs, with a680ff8b first: 9.9 and 12.8, 11.3 and 15.9, 10.9 and 13.2, and 11.6 and 12.2 for narrow events; 160 and 188, and 186 and 227 for wide ones.
One pair of profiles had no single cause. The largest rises were in the collector's marking, the encoding of updates and the ledger's search. We did not find the commits.

## Every run

These have the columns of the manual's tables, less the empty ones. Semicolons part the runs.

| row | 58aef5b7 | a680ff8b |
| --- | --- | --- |
| `calls/asyncio-narrow` | 0.692 348 0.799 0.949 8.84 9.65; 0.267 181 0.259 0.327 4.94 5.2; 0.965 485 0.898 0.957 8.43 8.95 | 0.69 411 0.562 0.642 6.92 7.56; 0.245 163 0.249 0.263 4.87 5.26; 0.737 440 0.716 0.672 9.95 10.8 |
| `calls/asyncio-wide` | 2.86 780 7.08 5.9 90.8 75.3; 3.89 982 8.08 5.94 101 90.2; 2.39 609 5.78 4.19 58.8 47.8 | 11 8830 11.2 11 88.6 76.7; 14 11100 12.7 13.1 103 94.2; 7.17 5940 7.57 8 59.7 51.9 |
| `calls/go-narrow` | 0.0674 50.8 2.31 2.78; 0.0689 53.7 2.6 3.27; 0.0502 39.3 1.49 1.93 | 0.0481 61.3 2.14 2.72; 0.0501 44.9 2.77 2.96; 0.0342 45.8 1.46 1.89 |
| `calls/go-wide` | 1.58 655 20.4 30; 2.69 893 22.5 39.4; 0.866 520 15.3 26.2 | 0.999 562 19.8 32; 1.93 697 21.8 36.8; 0.652 376 15.1 26.7 |
| `calls/http-narrow` | 0.607 231 6.59 4.19; 0.216 123 2.93 1.93; 0.461 194 5.41 3.2 | 0.11 80.1 4.07 2.74; 0.167 115 4.33 2.9; 0.268 158 5.66 3.23 |
| `calls/http-wide` | 3.19 571 45.8 18.5; 3.73 704 50.8 23.1; 2.25 408 33.9 14.2 | 3.41 606 48.7 18.3; 3.59 699 52.1 28.1; 2.72 458 36 14.4 |
| `calls/java-narrow` | 0.731 358 0.682 10.9 6.1; 0.847 426 0.715 14.8 5.77; 1.36 1110 1.45 39.1 10 | 0.501 673 0.3 12 7.56; 0.321 497 0.317 10.7 7.44; 0.749 355 0.375 10.8 11.3 |
| `calls/java-wide` | 2.1 571 3.33 75.7 94.3; 3.08 1400 4.44 84.2 102; 1.72 550 2.61 54.4 73.7 | 6.05 3920 8.04 63.3 80; 5.5 3640 11.7 94 106; 4.49 2990 6.35 50.8 67 |
| `calls/python-narrow` | 0.589 255 0.373 0.231 11.2 11.2; 0.368 161 0.157 0.542 5.45 6.14; 0.789 332 0.728 0.694 10 10.9 | 0.651 326 0.589 0.572 11.9 13.1; 0.129 83.4 0.132 0.13 5.46 5.95; 0.595 304 0.602 0.579 8.18 9.19 |
| `calls/python-wide` | 2.61 594 6.03 4.33 72.4 58.8; 2.92 629 7.03 5.5 96.4 77.2; 2 470 5.57 4.17 71.1 58.2 | 9.42 6970 9.89 9.54 71.9 60.2; 11.1 8080 10.6 11.6 88.5 72.2; 12.8 9500 11.2 10.7 81 70.3 |
| `files/jsonl-many` | 746000 4.68 498; 557000 6.32 474; 504000 6.89 495 | 654000 5.89 429; 649000 5.36 448; 518000 6.43 406 |
| `files/jsonl-narrow` | 635000 6.18 173; 490000 8.3 178; 434000 9.81 174 | 644000 6.42 157; 450000 9.35 160; 466000 9.15 172 |
| `files/jsonl-wide` | 57400 85.7 147; 46600 104 135; 51500 91.9 146 | 47700 98.7 144; 42700 115 144; 46300 97.5 152 |
| `files/kafka-narrow` | 291000 11.7 387; 268000 11 371 | 294000 9.19 394; 225000 12.5 397 |
| `files/kafka-wide` | 20600 94.9 231 | 21300 90.4 277 |
| `files/replay-narrow` | 537000 12.8 339 | 728000 9.88 345 |
| `files/replay-wide` | 20500 188 302 | 22000 160 295 |
| `gateway/steady` | 6000 1.25 3.26 0 110; 6000 0.96 2.5 0 85.6; 6000 1.09 3.33 0 98.3 | 6000 1.15 7.94 0 107; 6000 1.18 3.39 0 111; 6000 1.73 96.3 0 134 |
| `live-import/jsonl` | 178000 4.48 33.8; 199000 3.46 33.8; 185000 4.03 33.8 | 385000 5.25 35.8; 247000 4.99 71.7; 308000 4.61 34.8 |
| `region/lost` | 89 1.06 1.77 6.7; 82 0.54 2.04 6.8; 99 0.3 1.43 6.7 |  |

Three more pairs of the consumer and of replay ran on the crowded cores, at a third of those rates. They are left out of the manual.

| `go test` | its three runs |
| --- | --- |
| A gateway with only checks: µs with no log, with files, with a topic | 56.0 66.6 72.8; 45.8 57.6 61.9; 56.4 68.9 74.6 |
| The same under the workload | 126 134 136; 121 127 127; 126 134 135 |
| A table's first and later load, in thousands of rows a second | 985 1,719; 1,129 712; 1,146 1,502 |
| A check without and with a row, ns | 917 1,467; 1,362 1,920; 1,357 1,654 |

Reductions were timed twice. The manual has the first set, in which a test of real processes ran on other cores during this build's turns and not during the other's. At 1,000 rows this build took up to 90% longer there, and at 10,000 about as long.
The second set was on the crowded cores, where both took about twice the time. This build's medians were then 0.85 to 1.2 times the other's at 1,000 rows, and 0.5 to 1.2 times at 10,000. So no change is shown.

## Figures that left the manual

Each is of an earlier build.

- On a Zen 3, an import of 5 million events beside the same checks reached 454,000 a second at 063c2de. A gateway took 123 µs a check at 0ffd90f2.
- A consumer's memory peaked at about 530 MiB on 4 cores, with 1.5 million records of 640 bytes waiting in 192 partitions. An import's peaked at 405 MiB in a dry run of 20 million rows.
- A node of a table with 5 million rows of two fields used 88 bytes for each, with its key of 15.
- Merges at full speed took up to 400 MB/s of a disk.
- On quiet cores, alerts took 55,600 records a second of a million cards, and 636 of one card in each of 16 partitions.
- [Imports of CSV and Parquet](interfaces.md#files-and-topics) were within a quarter or so of JSON Lines.
