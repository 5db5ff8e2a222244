# A check's cost by phase

**Decision.** Work on the tail's packets and on what lateness causes first, and then on every phase, since no single one dominates. With this protocol the phases' least costs add up to 95 µs on a Zen 4, and ten times Valkey would allow 83.
**Every figure here was measured on 1bcdac62, a680ff8b, or throwaway prototypes of 1bcdac62.** [Winning back speed](winning-back-speed.md) has what was then built.

## The problem

The seventh release held 14% fewer checks than the sixth, and its [bad day](the-bad-day.md) was short of CPU. Earlier work had judged each small saving alone, at a moderate load, and had dropped most as noise.

## Method

Three nodes had six cores of a shared Zen 4, with `service` callers, 200,000 accounts of 20 events, no TLS, and profile-guided builds. The host stole up to 7 cores, so the CPU times and packets can be trusted, and the p99s can't.
`perf` sampled stacks, and each sample counted for one phase. A single change was switched on and off every 125 to 500 ms within a run, which repeats to about 1.5%.

## The phases

These are µs of the nodes' CPU for a check and its events, at 18,000 checks a second. Each release is the mean of six runs, and the prototypes of three.
*Warm* is the same code in `roundbench`: one core, no sockets and 24 shards.

| phase | a680ff8b | 1bcdac62 | the four prototypes | the least | from |
| --- | --- | --- | --- | --- | --- |
| the kernel, for UDP | 31 | 53 | 36 | 14 | four sends at 3 µs and four receives at 0.5, by a probe |
| for TCP | 4 | 5 | 4 | 1 | an estimate |
| for the log | 4 | 4 | 3 | 1 | a probe |
| scheduling, polls and interrupts | 20 | 20 | 15 | 1 | loops that never sleep |
| sealing | 4 | 7 | 5 | 3.5 | a probe |
| decoding and framing | 15 | 8 | 8 | 3 | warm |
| counting and admitting pending events | 25 | 24 | 19 | 13 | warm |
| admitting and acknowledging batches | 11 | 9 | 4 | 2 | warm |
| the tail, or the sixth release's deposits | 15 | 46 | 21 | 11 | warm, and an estimate of 2 for passing |
| rounds and steps | 22 | 23 | 10 | 5 | warm |
| applying 46 updates | 45 | 38 | 33 | 30 | warm |
| answering | 22 | 18 | 15 | 8 | warm |
| checkpoints and sweeps | 7 | 8 | 2 | 2 | a run with 24 shards |
| the loop, locks and allocation | 8 | 7 | 5 | 1 | an estimate |
| **all samples** | **234** | **269** | **181** | **95** | |
| packets sent | 3.1 | 5.9 | 3.9 | 4.0 | |

The seventh release's loss is the tail: 31 µs in its own code, and 24 for sending and sealing 2.8 more packets, less 20 that it saved elsewhere. A Forward left at every step, with under two batches in it.
**A wrong guess:** an older roofline of 25 µs counted only clients' packets and the engine's updates. A real send takes 7.4 µs, with cold caches and a wake-up.

## The prototypes

| prototype | the nodes' CPU, with it alone | price |
| --- | --- | --- |
| eight shards a node, and at least 24 | 6 to 11% less | A cluster outgrows them sooner. |
| a busy node forwards every 400 µs | 4 to 9% less, and 3% in zones | The median check takes 0.3 ms longer, and four of the simulator's tests fail. |
| an idle loop polls no sooner than 300 µs after its last poll | 6 to 8% less at 18,000 a second, nothing at 5,000, and **3 to 16% more in zones** | It would need a gate. |
| no passing if all voters share a zone | from 3% more to 6% less | It does nothing in three zones. |

At 28,000 checks a second, 1bcdac62 took 196 to 202 µs. All four together took 125 to 146, or 152 to 159 at 192 shards. Deep in an overload the last three gained only 3 to 6%, since batches are large there anyway.

Overloaded runs showed two feedbacks, which were counted and not cured. A primary's own copies of passed answers rose from 0.07 a check to about 1.3, and clients' retries from 0.04 to 0.4. And nodes handed over 192 to 304 primaries while a quarter of their cores was idle.

## Rejected on prototypes

| design | result |
| --- | --- |
| One tail and one log for each pair of nodes | A run with six shards bounds its gain: 6.5 µs less than with 24, and 7 more for locks and lists of pending events. |
| No passing if the primary is in the client's zone | 3% more in zones |
| Frames of 8,900 bytes | nothing beyond the spacing's gain |
| A Forward that leaves early with a Confirm | nothing |
| Acknowledgements that wait 7 ms longer | 0.08 packets fewer, and their p99 rises to 47 ms |
| Turns of 600 µs | 3 to 5% less than with 300, for 0.4 ms more at the median |
| One loop for two cores | 32% less at 14,000 a second, but 43% of checks took over 8 ms, against 13% |
| Rounds of 24 ms; secondaries that apply every 144 ms | 2 and 6% less, within one crowded run's noise |

Of the 95 µs, applying on three copies is 30, answering with pending events 21, and packets 18. Going below that needs a copy that doesn't apply, and one request for each check.
