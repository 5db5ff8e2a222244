# One design for the flow of work

**Decision.** A write waits to be batched, and a read never does. Each queue on a write's way goes when it is idle, full or due, and the waits add up to one
deadline. A node takes only what it can answer soon, and a client that is refused sends one packet at a time and sheds whole calls. All of this is decided in
[one pure package](../internal/flow/flow.go), which the simulator runs, and whose numbers are [in one file](../internal/flow/limits.go).

## The problem

The first release could hold a write in six places, and each had a rule that had been tuned on a few busy clients. Once the benchmark had
[other shapes of callers](judging-a-benchmark.md#the-shape-of-the-callers), each rule showed a case that it got wrong:

- A node paced its rounds by the size of the last one. Many small clients never made a round large, so each of their writes got an fsync.
- A lone blocked caller waited as long as a stream does, and saved 763 events a second.
- Under overload a node refused updates at random. An event needs all of its updates, so almost none was saved whole, and the retries outlasted the peak.

None of these rules ran in the simulator, so nothing but a benchmark could have found that.

## What replaced them

| question | answer | it replaced |
| --- | --- | --- |
| When does a client send? | At once if it is idle or its callers are all blocked. Otherwise after 10 ms, or with a read that goes the same way. | riders, crowded links, strain and slack |
| When does a node sync? | Once a round. Rounds are 12 ms apart if the node is busy, whatever the number of its clients. | an interval from the last round's size, and rhythm |
| When does a reply leave? | With the next answer to that client, or at the write's deadline. | a fixed linger, and deadlines scaled by slack |
| How much does a node take? | What it has lately answered in 100 ms, and any client's equal share of that. | limits in bytes |
| Who sheds? | The client, by whole calls, with the newest first once the wait is long. | the node, by updates |

On 24 machines of two cores, with TLS, in single runs of 12 to 20 s at commit d618cfc:

| callers | checks a second | first release: check p99; acknowledgement p99 | this design |
| --- | --- | --- | --- |
| bulk | 15,000 | 2.8 ms; 43 ms | 2.7 ms; 42 ms |
| pods, 240 clients | 7,500, which is half of their share | 9.2 ms; 52 ms; 10,500 fsyncs a second | 3.5 and 4.0 ms; 42 ms; 2,060 fsyncs |
| pods, 240 clients | 15,000 | 20.5 ms; 68 ms | 7.9 ms; 43 ms |

Those machines were about twice as fast as the ones of [the later runs](fleet-with-many-callers.md).

## The relay, which lost

In pods an event is 2.3 updates, each a packet with a packet in reply. The obvious cure is for a small client to send all its writes to one node, which passes them on
once a round. We built it ([the patch](../experiments/relayed-writes.patch)), and ran pods at 15,000 checks a second on 24 machines, another set than above:

| writes go | a node's packets a second | check p99 | acknowledgement p99 |
| --- | --- | --- | --- |
| straight to their primaries | 22,400 | 21.0 ms | 54 ms |
| through one relay for each client | 12,700 | 4.6 ms | 65 ms |
| through one relay for each group of six nodes | 15,800 | 6.1 ms | 65 ms |

It nearly halves the packets, and on machines that are short of CPU it rescues the checks. But it adds a round to every write, so acknowledgements miss their 50 ms, and a lost relay
leaves its writes in doubt. It also does nothing for the service shape, whose single events must reach the primary with their check. We left it out. It is the first thing to
try again if pods matter more than the bound on acknowledgements.

## What the simulator found

With a crowd of clients and a node whose applier has a fixed speed, these took seconds to find:

- A saturated node let its secondary copies fall behind without limit. That hid its true speed from admission, so it took more than it could ever apply.
- Each refused batch had its own timer. 200 refused clients sent 20,000 packets a second, which were refused again. They now wait for room in the client's window.
- The backlog of waiting calls took too long to work off. In 12 of 120 seeds a write missed its deadline two seconds after an overload. Calls now expire sooner while others are
  expiring, as in CoDel, and no seed misses it.

| how long secondary copies give way to awaited entries | saved under ten times the capacity | seeds that missed the deadline afterwards |
| --- | --- | --- |
| 400 ms, before calls expired sooner | 94 to 113% of capacity | 12 of 120 |
| 100 ms | 96 to 103% | none |
| **400 ms, and 100 once that has run out** | 92 to 108% | none |

A fixed 100 ms is the best in an overload, but turns a single slow second into refusals. We guessed that a passing stall would make a client's window collapse and shed calls at an ordinary load.
It doesn't: stalls of up to 700 ms shed nothing, and `TestAPassingStallShedsNothing` keeps that.

## What it missed: a stream that looked blocked

A client takes its callers for blocked if each answer brings the next call within 2 ms. Every answer used to restart those 2 ms. The test for mistakes delivered its answers in bursts, as three
nodes do, and passed. From 96 nodes answers come all the time, and we only noticed because a node made 240 fsyncs a second where its rounds explain 83.

| calls a second, with answers that come evenly | taken for urgent, before | after |
| --- | --- | --- |
| 1,000 | 7% | under 0.1% |
| 3,000 | 77% | under 0.1% |
| 20,000 | 98% | under 0.1% |

The 2 ms now count from the first caller that is away. On 96 machines fsyncs fell from 21,900 a second to 10,300, and the checks' p99 from 38 ms to 30.

## A flood from many clients

From 200 clients, an overload took the checks' p99 to 541 ms. The scenario was partly at fault. It took for the capacity the highest rate at which no event failed, left the ordinary callers' events out,
and starved its own load processes with a goroutine for each event. So it found 1,372 events a second on a core that can save over 20,000. It now doubles the rate until no more is saved.

The rest had four causes, found with three nodes on one core:

| cause | cure |
| --- | --- |
| Each client's window held about six writes, and they left as room came up. A node got 5,000 packets a second, with three writes in each. | A refused client sends one packet, and the next when that has been answered. A slower node thus gets fewer. |
| A full node refused whoever came next, so a quiet client lost as much as a flood. | A client may always have its equal share of the backlog. |
| A client loop read up to 128 connections of writes before it answered a read. | A turn takes at most 64 KiB from connections that carry no reads, starting with those that were served longest ago. On one node, the checks' p99 was 11 to 24 ms with this in ten runs, and 18 to 37 ms without it in five of six. The sixth had 11 ms. |
| A client that heard from no copy for 10 ms asked for the map, twice a second. That took 15% of the saturated core, and so kept it silent. | Only a silence of 500 ms does that. |

The simulator now charges a node 30 µs for each packet. These runs have one seed, and shares are of what it could save if packets were free:

| clients | saved, before | after | packets a second on a connection, before | after | a quiet neighbour's events that were shed, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 97% | 94% | 53 | 24 | 85% | none |
| 200 | 75% | 88% | 37 | 20 | 61% | none |
| 1,000 | 57% | 66% | 14 | 12 | 6 of 12 | none |

Real nodes ran floods of 10 s, in turn with the commit before, four times each. They had the first three cures. The host was busy with other work, and its speed varied widely:

| flood | events saved a second, before | after | check p99, before | after | ordinary events refused, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 200 pods, three nodes on one core | 8,400 to 10,700 | 10,000 to 12,400 | 238 to 410 ms | 139 to 500 ms | 8 to 16% | 0.1 to 4% |
| 2 clients, the same nodes | 36,000 to 67,000 | 37,000 to 52,000 | 32 to 58 ms | 22 to 68 ms | 50 to 68% | 8 to 22% |
| 200 clients with batches, one node | 61,000 to 71,000 | 73,000 to 102,000 | 9 to 184 ms | 13 to 29 ms | 0.1% at most | none |

With the fourth cure, the pods' check p99 was 82 and 104 ms, beside 623 and 197 ms without it. [The scenarios](earlier-figures.md#too-many-writes) have full runs with all four, in which checks still miss their 8 ms.

At an ordinary load, in two runs of 7 s for each shape, the waits were about the same. The nodes' CPU for a check changed by
+3 and +8% in the service shape, by -4 and -5% in pods, and by -3 and -10% in bulk.

These were tried in the simulator, with 200 clients unless it says otherwise:

| variant | result | |
| --- | --- | --- |
| Refuse a client that holds more than is still free, as a shard is refused. | The rule for shards struck first, and about half of the neighbour's events were shed. | dropped |
| Guarantee half of an equal share. | Up to 13% of the neighbour's events were shed, all at the start. | dropped |
| Hold a refusal for the packet of the acknowledgements. | 1 point more was saved, or 7 with 1,000 clients. It delays the signal to slow down. | dropped |
| Pause for 100 ms after a refusal, not 12. | 3 points less was saved. | dropped |
| Give up on an unanswered packet after 100 ms, not 200. | 5 points less was saved. | dropped |
| Double the window with each packet. | There were 80% more refusals. | dropped |
| Measure a node's speed over the last 100 ms too. | It let in three times too much while secondaries gave way, and made recovery from a stall no faster. | deleted |
| Gather for 50 ms once calls wait long, and pay for refused batches from the budget for retries. | One packet at a time bounds both. | deleted |

Sending in this way exposed an oscillation. Secondaries went back to giving way for 400 ms while they were still working off the last time, so the nodes saved 20% and 290% of their capacity in turns. They now stay at 100 ms until the
appliers have caught up. Over 12 seeds, 98 to 102% was saved, where it had been 76 to 102% without that.

### Moves beside a saturated node

We drained one of four nodes that shared two cores and had no CPU to spare. No check failed. In four runs, 0, 52,000, 67,000 and 100,000 events were shed. We then made a transfer pause for a round after each slice while its node was behind,
and in three runs 0, 37,000 and 51,000 were shed. A profile showed that receiving pages took only 5% of the CPU. The difference is within the noise, and the pause would also slow the growth that ends an overload, so we left it out.

## What it costs

Slack is gone, and with it the first release's way of protecting checks on machines that are short of CPU: it stretched acknowledgements to over 100 ms. On such a fleet
[the first release has the better check p99 in bulk](fleet-with-many-callers.md#bulk-on-two-cores), and this design the better acknowledgements. `Config.Gather` makes the same trade by hand.

We had expected less code and fewer numbers. The node's named numbers fell from 60 to 43, of which three then moved to the command. But the client, with this package counted in, grew from 40 to 71, and from 3,600 lines to 6,700, since it also gained
hedging, checks that save after, and shedding. What did change is that the numbers of flow control stand together, with their relations checked by the compiler.

## An import that left the nodes idle

With event loops, one run imported 488,000 rows a second where the release before had 581,000, and the nodes used 2.7 of their 6 cores. We suspected admission, but its rule for imports
had not changed. The importer's window had. A shard has one command of 64 KiB in flight, and [the new bound on the importer's memory](reading-files.md#memory) decides how many shards send at once.
By calculation that was 17 with 6 million rows and 10 with 10 million, where it had been 32.

| option | verdict |
| --- | --- |
| Raise the bound. | It would give back most of what the bound gained. |
| Send larger commands. | Shards remember numbered chunks, so an interrupted import of an earlier release would conflict with itself. |
| Have several commands in flight to a shard. | A retry could reorder them, and resuming relies on the order. |
| **Encode a shard's commands first, and keep only those that are unsent.** | They take about a third of the memory. A shard is loaded again if another job overtakes it, or if it has first sightings to backdate. |

These runs imported 6 million rows beside 3,000 checks a second, in turn. Nodes, load and importer shared 8 cores with other work, whose amount varied widely. A dash is a run whose import outlasted its load.

| four runs each | thousand rows a second | check p99, ms | acknowledgement p99, ms | the importer's CPU, s |
| --- | --- | --- | --- | --- |
| the release before | 226; 122; 203; 307 | 49; -; 47; 40 | 160; -; 152; 139 | |
| before this change | 103; 277; 244; 133 | -; 26; 29; - | -; 78; 86; - | 46; 41; 40; 46 |
| after it | 292; 225; 282; 176 | 32; 66; 41; - | 104; 225; 113; - | 43; 39; 34; 40 |

The noise is larger than the differences in speed, so these runs don't show that the release's speed is back. That needs quiet cores. They do suggest that the narrow window had
shortened live waits, and that the wide one gives some of that back. The importer's peak memory was 336 to 356 MiB, against 328 to 340.

Two costs remain. The collector takes about an eighth of the importer's CPU, since garbage is held to 30% and loaded updates have pointers. And nodes took 1,283 to 1,318 checkpoints where the
release took 975 to 1,059, for a reason that we didn't look for.
