# One design for the flow of work

**Decision.** A write waits to be batched, and a read never does. Each queue on a write's way goes when it is idle, full or due, and the waits add up to one
deadline. A node takes only what it can answer soon, and a client that is refused sheds whole calls. All of this is decided in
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
| How much does a node take? | What it has lately answered in 100 ms. | limits in bytes |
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

## What it costs

Slack is gone, and with it the first release's way of protecting checks on machines that are short of CPU: it stretched acknowledgements to over 100 ms. On such a fleet
[the first release has the better check p99 in bulk](fleet-with-many-callers.md#bulk-on-two-cores), and this design the better acknowledgements. `Config.Gather` makes the same trade by hand.

We had expected less code and fewer numbers. The node's named numbers fell from 60 to 43. But the client, with this package counted in, grew from 40 to 70, and from 3,600 lines to 6,300, since it also gained
hedging, checks that save after, and shedding. What did change is that the numbers of flow control stand together, with their relations checked by the compiler.
