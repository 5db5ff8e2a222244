# The default number of shards

**Decision.** It stays at 192, or four for each node. Fewer shards save three nodes about a tenth of their CPU, and six nodes in zones a twentieth. But a cluster that outgrows them must [move to a second one](doubling.md),
and 192 is the least that lets one grow from three nodes to the 96 that Lately is meant for. The manual gives the saving, for those who know that they will stay small.

## The measurements

These are of 2c3b2ff3, whose busy nodes already let their batches share frames, on an Intel Xeon (family 6, model 207). Each figure is one run, first in the order 192, 24, 96, 48.
The real nodes had two cores each, five events of history for each account, and five measured seconds. No judged answer was wrong. Whole runs differ by several percent, so trust the trend and not a cell.

| | 24 shards | 48 | 96 | 192 |
| --- | --- | --- | --- | --- |
| `roundbench` at 15,000 checks a second, µs a check | 51.1 | 52.7 | 55.3 | 62.5 |
| the same at 50,000 | 39.5 | 40.8 | 42.9 | 45.9 |
| three nodes on the loopback at 60,000, µs a check | 72.5 | 78.5 | 78.7 | 84.9 |
| the same, three more times in turn, of 36f0c0a2 | 74.2; 75.8; 73.3 | | 80.0; 80.1; 80.7 | 83.8; 83.8; 79.7 |
| three nodes in zones at 35,000, cores | 3.1 | 3.3 | 3.4 | 3.7 |
| six nodes in zones at 62,500, cores | 6.3 | 6.3 | 6.6 | 6.7 |
| the most nodes, at two shards each | 12 | 24 | 48 | 96 |

The checks' waits can't rank them. In zones the worst runs had 192 shards on three nodes and 48 on six, and in both the load itself sent late.

In `roundbench`, at least three fifths of the difference are the host's steps: more entries in a round, and more batches in a frame. Applying and answering hardly change.
So the cost goes by the shards of each node, and shrinks as a cluster grows.

**One pair of runs showed only 3%:** 82.8 µs against 85.3, at 55,000 checks a second and under `perf`, whose own samples showed no difference at all. With 24 shards the steps took 4.3 µs less there, but answering took 3.9 more.
A check then goes through eight times as many pending updates, and loops wait for each other's locks. The median check was also about 0.2 ms slower with 24 in the loopback's other runs.

## The options

| | saves on three nodes; on six | why not |
| --- | --- | --- |
| Eight for each node, and at least 24 | 11%; 6% | A cluster that began with three nodes would need a second one at 13. With few shards, a hot one is also a larger share of its node, which we didn't time. |
| 96 | 4%; under 2% | It halves the room to grow, for a gain that is nearly gone at six nodes. |
| **192** | | A cluster that is short of CPU can take another node in minutes. One that is short of shards can't. |
