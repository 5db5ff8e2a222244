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
