# Trust, batches, and the cost of each interface

**Decision.** Every reply has one bool, `trusted`, and names the values at fault in `doubts`. A batch is ordinary checks, 64 at a time. The blocking Python client reads a plain reply without `http.client`.

## One field

A caller had to test `incomplete`, `errors`, `may_miss_concurrent` and `refusing_writes`, and the checkout guide took nine rows. It now takes four, and a flag that is added later reaches old callers.

- **Doubts are by value, and not by cause.** A new object is incomplete for a whole window, and a rule that doesn't read it yet must be able to go on.
- **A chosen lag is no doubt.** Otherwise no reply of a secondary, or of a cluster with a stream, would ever be trusted.
- **A null is no doubt.** Many events rightly lack a key, such as a device.
- **A reply without the field is not trusted** in Python and Java. So a new client behind an old gateway fails safe.

## Batches

| option | verdict |
| --- | --- |
| One check with 1,000 times the questions | Reasoned about only. A plan finds an entity's query by a linear search, and one changed schema would repeat all of it. |
| A new message that a node answers for many keys | Reasoned about only. Calls that start together already share their frames, and the node would need a rule for slicing it. |
| **Ordinary checks, at most 64 unanswered** | Chosen. Each has the usual failover and flags. I didn't try other windows. |

From Python, 1,000 checks of 40 values took 166 to 264 ms as a batch, and about 690 ms one by one. Three quarters of the batch's time are Python's own.

## A check of 40 values

`experiments/features/interfaces.sh` asks Tallowmere's twelve questions, and then those with 11 reductions of 50 rows, 16 expressions and a second hop. There was one caller, and it, the gateway and one node shared
two cores of a busy AMD EPYC machine. Each cell has two runs, of which the second came after the change to Python below. Runs differ by a third, so only the order is sure.

| | 12 values: p50, ms | the caller's CPU, µs | 40 values: p50, ms | the caller's CPU, µs |
| --- | --- | --- | --- | --- |
| Go | 0.05, 0.06 | 42, 53 | 0.16, 0.17 | 145, 134 |
| HTTP from Go | 0.25, 0.32 | 122, 156 | 0.43, 0.39 | 160, 130 |
| Java | 0.21, 0.23 | 68, 97 | 0.39, 0.35 | 95, 76 |
| Python, blocking | 0.43, 0.40 | 227, 203 | 0.59, 0.60 | 265, 233 |
| Python, asyncio | 0.81, 0.75 | 566, 576 | 1.10, 0.91 | 792, 546 |
| replay, for each row with its 6.7 events | | 37, 38 | | 77, 69 |

I had expected the values to be what costs. In Go's profile it was the second round trip, with its wake-ups, and a replay plays its events twice. The node spent 25 µs in the engine.

The aim for such a check was a p99 of 8 ms at half of the main job's capacity. At 14,000 a second, which is about half of what earlier releases held on those cores, [it was 4.4](earlier-figures.md#a-check-of-40-values), in one short run.

Python was the worst, and a third of a blocking call's profile was `http.client` parsing five headers with the email parser. Five runs in turn gave these medians, with the worst:

| | µs of CPU |
| --- | --- |
| before | 338, 390 |
| a reply that is whole and plain is read with one regular expression | 264, 294 |
| **and no call for each value that needs no conversion** | 238, 301 |

## asyncio without aiohttp

That left the asyncio client as the dearest. It already had its own pool, retries and choice of an address, and had to work around aiohttp for each of them. Its connection is now an `asyncio.Protocol`
that shares the blocking client's reader, so `http.client` still reads whatever isn't whole and plain, such as a proxy's chunks. A reply in many pieces is parsed again as they come, unless it has stated its length.
`h11` or `httptools` would avoid that, but each would be a dependency and a second reader. I tried neither.

These are five runs in turn of 3,200 checks of 40 values, with the caller, a gateway and a node on two shared cores. Each cell has the median and the worst run.

| | p50, ms | µs of CPU |
| --- | --- | --- |
| 1 caller, aiohttp | 0.98, 1.29 | 656, 891 |
| **1 caller, a protocol** | 0.69, 0.82 | 349, 440 |
| 16 callers, aiohttp | 6.11, 7.48 | 366, 473 |
| **16 callers, a protocol** | 4.57, 5.67 | 234, 294 |
| blocking, before it shared its reader | 0.55, 0.62 | 215, 253 |
| blocking, after | 0.60, 0.68 | 232, 278 |

The blocking client's rows differ by less than its runs do.

## Inputs that nobody had tuned to

All timings until then had Tallowmere's nine fields. [`benchmarks/interfaces`](../benchmarks/interfaces), which replaced the script above, has another schema, and [a wide input](../docs/interfaces-speed.md)
of 127 fields, long keys and an answer of 1,000 items. Its first run showed two costs that grew with the square of an event's width. All of this ran on three cores of a busy machine.

| gap | cause | change | before, and after |
| --- | --- | --- | --- |
| Java, a wide event | Each `with` copied a hash map. | It copies two arrays. That is still quadratic, but cheap. A chain of events would be linear, and would grow for ever in a loop that replaces a field. | 218, 277, 307 µs; 61, 62, 64 |
| Go, gateways and consumers | Each field was found by a search of the schema's, which was 15% of a consumer's profile. | A map, above 16 fields. For Tallowmere it gained nothing: 540 ns against 510, at best. | Binding 32 fields: 1.6 µs; 0.7. 256 fields: 128; 8. Each is the best of seven. |
| Python, a wide event | A call with several type tests for each value | Plain values are passed over. | 59, 65, 69 µs; 41, 49, 51 |

Python's 6 ms for the large answer are mostly the standard JSON decoder's, so we left them. Java seemed to take up to 8 ms of CPU for it, but that was its compiler, which needs five seconds.
`GOGC=100` in place of an import's 30 saved an eighth of its CPU and none of its time, for 45% more memory, and we kept the 30.

These ran in turn with 0da54a9e. **Imports of narrow events are about 15% slower than its.** Three more pairs, of two million events and in both orders, gave 10 to 15%. In two pairs of profiles the importer's CPU was
within 3%, and the nodes' was 17% higher. That was spread over the engine, its prefetching, Go's runtime, and twice the time in `host` and `replica`. We did not find the commits that caused it.
asyncio's large answer also took longer, though an earlier pair had it the other way round.

### Calls

|  | a check's p50, ms | the caller's CPU for it, µs | saving 500 events, ms | the caller's CPU an event, µs | runs |
| --- | --- | --- | --- | --- | --- |
| Go, narrow | 0.0989 (0.102) | 93.9 (97.8) | 2.71 (2.79) | 3.35 (3.66) | 3 |
| Go, narrow: *earlier build* | 0.0957 (0.0977) | 87.9 (93.4) | 2.2 (2.91) | 2.66 (3.35) | 3 |
| Go, wide | 0.785 (1.3) | 415 (458) | 17.6 (17.7) | 23.5 (24.4) | 3 |
| Go, wide: *earlier build* | 0.816 (0.912) | 379 (415) | 23 (26.8) | 33 (42) | 3 |
| HTTP, narrow | 0.273 (0.322) | 157 (192) | 4.49 (4.73) | 2.89 (3.44) | 3 |
| HTTP, narrow: *earlier build* | 0.334 (0.335) | 159 (162) | 4.18 (4.49) | 2.65 (3.08) | 3 |
| HTTP, wide | 2.42 (2.84) | 601 (919) | 39.5 (41.6) | 18.9 | 3 |
| HTTP, wide: *earlier build* | 2.72 (2.8) | 670 (709) | 52.4 (53.3) | 21.2 (23.4) | 3 |
| Java, narrow | 0.191 (0.211) | 58.3 (66) | 4.28 (4.49) | 2.94 (5.23) | 3 |
| Java, narrow: *earlier build* | 0.226 (0.345) | 119 (158) | 6.94 (7.04) | 4.85 (5.6) | 3 |
| Java, wide | 5.09 (5.46) | 3,210 (3,300) | 52.1 (54.1) | 61 (63.2) | 3 |
| Java, wide: *earlier build* | 5.35 (5.36) | 2,910 (3,480) | 117 (131) | 189 (222) | 3 |
| Python, narrow | 0.326 (0.337) | 153 (167) | 6.88 (7.91) | 7.31 (8.17) | 3 |
| Python, narrow: *earlier build* | 0.472 (0.475) | 236 (239) | 8.7 (9.15) | 10.4 (11.1) | 3 |
| Python, wide | 7.57 (7.91) | 5,900 (5,910) | 55 (74.4) | 39.7 (56) | 3 |
| Python, wide: *earlier build* | 7.18 (8.35) | 5,220 (6,080) | 70.4 (101) | 58.6 (82.5) | 3 |
| asyncio, narrow | 0.397 (0.42) | 231 (245) | 6.25 (6.43) | 6.12 (6.41) | 3 |
| asyncio, narrow: *earlier build* | 0.594 (0.662) | 417 (432) | 6.69 (8.32) | 8.24 (9.57) | 3 |
| asyncio, wide | 9.04 (10.4) | 7,250 (7,740) | 68.4 (80.1) | 60 (66.9) | 3 |
| asyncio, wide: *earlier build* | 7.49 (7.77) | 5,540 (5,700) | 84.7 (85.8) | 75.7 (79.9) | 3 |

From commit 85096760, on three cores of a busy Zen 5.

### Files and topics

|  | seconds | events a second | the command's CPU an event, µs | its memory, MiB | runs |
| --- | --- | --- | --- | --- | --- |
| import of JSON Lines, narrow | 2.53 (2.6) | 198,000 (193,000) | 5.23 (6.82) | 152 (153) | 3 |
| import of JSON Lines, narrow: *earlier build* | 2.14 (2.24) | 233,000 (223,000) | 5.6 (5.94) | 143 (155) | 3 |
| import of JSON Lines, wide | 1.49 (1.58) | 20,200 (19,000) | 67.2 (71.3) | 129 (136) | 3 |
| import of JSON Lines, wide: *earlier build* | 1.47 (1.77) | 20,400 (17,000) | 66.3 (82.3) | 122 (124) | 3 |
| of CSV, narrow | 2 (2.48) | 250,000 (202,000) | 5.38 (6.35) | 155 (156) | 3 |
| of CSV, narrow: *earlier build* | 1.7 (2.57) | 295,000 (194,000) | 4.51 (6.5) | 145 | 3 |
| of CSV, wide | 1.65 | 18,200 | 74.6 | 137 | 2 |
| of CSV, wide: *earlier build* | 1.34 (1.84) | 22,500 (16,300) | 57.6 (78.7) | 121 (123) | 3 |
| of Parquet, narrow | 2.61 | 191,000 | 5.74 | 155 | 2 |
| of Parquet, narrow: *earlier build* | 2.22 | 225,000 | 5.04 | 155 | 2 |
| of Parquet, wide | 1.69 | 17,700 | 71.2 | 244 | 2 |
| of Parquet, wide: *earlier build* | 1.49 | 20,100 | 64.4 | 238 | 2 |
| Kafka's consumer, narrow | 2.85 | 175,000 | 7.23 | 364 | 2 |
| Kafka's consumer, narrow: *earlier build* | 2.84 | 176,000 | 6.93 | 361 | 2 |
| Kafka's consumer, wide | 1.74 | 17,200 | 57.2 | 242 | 2 |
| Kafka's consumer, wide: *earlier build* | 2.29 | 13,100 | 89.6 | 211 | 2 |
| replay, narrow | 1.14 | 438,000 | 5.87 | 147 | 2 |
| replay, narrow: *earlier build* | 1.21 | 414,000 | 6.26 | 140 | 2 |
| replay, wide | 1.25 | 24,000 | 89.9 | 199 | 2 |
| replay, wide: *earlier build* | 1.23 | 24,300 | 86.1 | 191 | 2 |

From commit 85096760, on three cores of a busy Zen 5.
