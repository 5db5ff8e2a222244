# A check that saves its event afterwards

**Decision.** With `save: after`, a check's write and its questions leave in one packet to each node. The primary answers from
its state plus an overlay of the entity's pending updates, and changes no state. It counts a check's event even when it
refuses the write. By default such a check never leaves a primary that is merely slow. [Bursts](bursts.md) has what was changed since, for refusals, failures and hot entities. [Guarantees](../docs/guarantees.md#checks-that-save-after)
has the promise.

## The problem

A fraud rule wants the payment that it judges to be in the count, and so the attempts that race with it. A check that only
reads lets a whole burst through, since every attempt sees the count from before the burst. One that
[saves first](checks-that-save-first.md) is right, but needs two round trips and an fsync. On 96 small machines that took
13 to 15 ms at best, and 56 ms at the full rate, against a target of 8.

## Where the count comes from

Only the last of these was built. Each of the others breaks a requirement outright, so there was nothing to measure.

| option | what is wrong with it |
| --- | --- |
| The client adds its own event to the answer | It misses every racing attempt, counts a retry twice, and can't tell whether a member is new to a set |
| The primary applies the event before it commits | A failover must undo it, and every other read and checkpoint must be kept from seeing it |
| The primary answers once the entry is in its own log | It still waits for a round, up to 12 ms, and promises no more |
| **An overlay of pending updates, at the time of the read** | It repeats the logic of a write for each kind of object |

A property test guards that repetition: for random schemas and events, an answer over pending updates must equal the answer
after they are applied, and also when any number of them are. The overlay needs no lock in common with the applier. An update
leaves the pending list only after it is in the state, and the remembered IDs say which of the listed ones the state holds.

The query carries a second copy of the event's update. That costs bytes, but any copy can then count the event, whether or not
the write reached it.

## Who may answer

Only the primary sees every attempt. If a slow primary were hedged by default, whoever could slow it down would get a fresh
limit from each further copy. So the default waits, and `read: any_fresh` is the caller's choice. A primary whose machine
refuses connections is gone, and there the default takes the excess rather than stop all payments for an election.

The table counts approvals among 50 racing attempts against a limit of 10, from four clients on three real nodes. The fault
strikes 2 ms after the tenth attempt, while other writes keep the nodes gathering, so the first ten are usually still pending.
Each cell has the median and the worst of 20 bursts, on a heavily loaded machine
([the patch](../experiments/save-after-under-load.patch)).

| the primary is | `primary`, the default | `primary_only` | `any_fresh` |
| --- | --- | --- | --- |
| stopped for 150 ms | 10, 10 | 10, 10 | 13, 20 |
| stopped for 1.2 s, and replaced | 20, 20 | 18, 20 | 14, 20 |
| killed | 20, 28 | 18, 20 | 20, 20 |

No copy approved more than 10 in one epoch. A failover thus costs one more limit, and two if both secondaries stand in.
Waiting for the new primary doesn't avoid that, because the checks that waited reach it before the retries of the lost events do.

**Our first measurement was too kind.** On an idle cluster, with the attempts a millisecond apart, the worst of the same 180
bursts had 11 approvals. An idle node commits at once, so almost nothing was pending when the fault struck.

## When writes are refused

If only admitted writes counted, every attempt would be the first whenever a node is overloaded or short of memory, and an
attacker can cause both. So a copy kept the event of each check for 2 seconds, whether or not it takes the write. In the stress
tests, ten bursts met a flood that had 10 to 50 of each burst's events refused, and one met a full memory that refused all 50.
None had more than 10 approvals.

We considered keeping such events for all the 30 s in which a client retries. At the full rate the bound on their number is
reached within a few seconds anyway, and a hot entity would go on paying for them long after the overload. That was [the wrong choice](bursts.md#refused-events).

## What it costs

`lately bench --callers service --history 20 --checks-per-s 30000 --duration 10s`, with 200 clients, 3 nodes on 6 cores, and
the data in memory. The second row is the same traffic with checks that only read, and the payments in the consumers' batches.
Each row is one run on a machine whose other cores were saturated, so the waits said nothing and the CPU figures are rough.

| | server µs a check | client µs a check |
| --- | --- | --- |
| `save: after` | 138 | 157 |
| a plain check, and its payment in a batch | 133 | 147 |

In the server's profile, judging the overlay takes 5.5%, listing pending updates 3.7%, remembering four batches of one update
3.3%, and sending held acknowledgements 2.5%. Fewer system calls win most of that back. The largest single item is a cache miss
in the index of IDs, at 2%, so we stopped there.

## A hot entity

Up to commit 063c2de, an overlay kept what it had judged until its shard changed, and then judged everything again, under the shard's lock.
That commit's `go test ./internal/engine -bench ReadOverPending` asks a card's five questions:

| pending updates | the shard is unchanged | it has changed |
| --- | --- | --- |
| 1 | 0.2 µs | 0.5 µs |
| 600, as with 20,000 events a second | 9 µs | 0.15 ms |
| 4,096 or more | 80 µs | 1.2 ms |

The last column was twice as high while each judging grew its maps anew. At first only the node's backlog bounded it, and that may hold megabytes of one card's updates. A check now counts the
first 4,096 and its own event, and says that it is incomplete. Counting none of them past the bound would be cheaper, but a large
batch would then hide a burst from a rule that ignores `complete`.

With 20,000 such checks a second on one card, none of 300,000 answers was short or incomplete. Their median wait was 1.0 to 1.3 ms,
against 0.3 to 0.4 ms for plain checks beside the same events. A neighbour in the shard went from 0.3 to 0.5 ms, to 0.6 to 0.7 ms. What is
left is the judging after each change, which comes with every 64 updates that are applied.

That cost can [keep an overload up after a stall](earlier-figures.md#a-stall-at-high-load). Reading over pending updates then took half of the nodes'
CPU, spread over judging, summing and scanning. A sequence used to sort all its pending items for each read. It now sorts only those that its
limit leaves, which took a read over 4,096 from 790 to 25 µs (`-bench ReadItemsOverPending`), and did not end the overload.

We also tried counting only 256 pending events while a shard refuses writes. In five pairs of runs, fewer events were refused each time: 68 to
138,000, against 28,000 to 1.4 million. But 40,000 to 129,000 checks were incomplete, against under 800, and one run still took over 10 s to recover,
so we left it out.

## An overlay that survives its shard's changes

We built one, and took it out again ([the patch](../experiments/kept-overlays.patch)). From 128 pending updates on, an entity kept its inputs in
balanced trees with running totals, and the applier reported each write to it. A seeded test found its answers equal to those from scratch.
It did bound the work: a check with 3,500 updates pending ran 12,600 statements in place of 982,000.

But every update then has to enter and leave those trees, and most of that is cache misses. The patch's `BenchmarkChecksBehindABacklog`
gives the µs for a check and the six other updates that go with it, in one run on a saturated machine:

| an entity's pending updates | 1 | 30 | 100 | 300 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| applied 3 rounds late: judged anew, and kept | 7, 8 | 20, 28 | 35, 53 | 37, 78 | 93, 87 |
| applied 30 rounds late: judged anew, and kept | 14, 10 | 41, 40 | 82, 97 | 142, 96 | 284, 84 |

So it wins only with hundreds pending behind a long lag, and loses on the way there. A real cluster gained nothing. These runs had three nodes on two
cores and the load on three, while other work saturated the machine. The stalls froze two nodes for 0.6 s, twice, at 9,000 checks a second from three clients on 12 shards.

| three runs each | judged anew | kept |
| --- | --- | --- |
| stalls, 200 accounts: seconds in which over 1% of events failed | 7, 6, 4 | 6, 6, 3 |
| the same: share of the nodes' CPU that went to checks and their pending updates | 42, 44, 35% | 49, 41, 46% |
| stalls, 10 accounts: checks that failed | 65,000, 32,000, 16,000 | 5,000, 600, 33,000 |
| a peak of four times 3,500 checks a second: its events that failed | 0, 34, 45% | 80, 63, 75% |
| a steady 3,500 checks a second: server µs a check | 526, 504, 531 | 521, 499, 520 |

The peak's row proves little alone, since one binary gave 20% and 83% on that machine. Neither version stayed down at this size, so the
patch is untested where the fault was seen, at 20,000 checks a second on 20 cores.

We had guessed that judging anew was most of the trouble. But a saturated node answers many reads between two changes of a shard, so they
share the judging. What took the seconds was the queue of checks. A check carries no deadline and is never refused, so a node answers all that a stall has left in its sockets,
with only its spare time, even once their callers have gone.

## A storm of redirects

On 16 cores the overload did stay, so we read the nodes' counters during it, which we should have done first. Long after the last election they still refused over 100,000 writes a second
as `not_primary`. After a stall, every client has a backlog. A loop's turn took up to 64 KiB from each of a hundred, and replied only at its end. By our reckoning that took longer than the 250 ms after which a client takes
a node for silent, and sends each new request to the other copies first. Those redirects kept the turns long.

A turn now shares its 64 KiB among the connections that are ready, down to 4 KiB each, so every client hears from the node often. These runs alternated, at 20,000 checks a second, with two freezes of 0.6 s:

| three runs each | before | with shares |
| --- | --- | --- |
| redirects in about 4 s, once the freezes were over | 641,000; 505,000; 524,000 | 55,000; 69,000; 26,000 |
| seconds in which over 1% of checks failed, of the 18 from the first freeze on | 16; 18; 18 | 8; 9; 3 |
| the same for events | 18; 17; 16 | 10; 7; 7 |
| checks had recovered when the run ended | never | always |

The same change took the checks' p99 under a flood from 200 clients from 143 to 172 ms, to 18 to 44. In `bulk` at 86,000 a second, neither it nor a share four times as large made a difference that the host's noise didn't hide.

We first guessed that checks were starving the appliers, and held them in their sockets while their events filled half of the backlog. Three of four runs stayed down all the same, so that is not in the product.
A deadline on each check would shorten what is left, and needs a change of the wire format.

## When the client sheds an event

An overloaded client sheds the calls that have waited a second for room. It did that to the refused events of checks too, whose callers can't try again: under 15 s of
refusals it gave up 499 of 500, though it promises to try for 30 s. They now wait apart, and return in rounds 100 ms apart. A round is twice the last while no node is refusing, and otherwise half, so that they
don't make a second peak. After a peak of four times 4,000 checks a second, events failed for 3 s more in each of three runs, against 0, 1 and 3 s while they were given up.

## What a review found

- `Close` waited 2 s for pending events, and then dropped them and returned nil. A shard may refuse writes for 10 s.
- A gateway closed a retired client under its own lock, so that wait would have stopped all its calls.
- An event that conflicted with a pending one was called `rejected`, which means that it counts nowhere. If the pending one is
  lost, it may be saved after all, so it now has `may_count`.
- A named check whose sum overflowed got 503 in place of 422, since its event was `unknown`.
