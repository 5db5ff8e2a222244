# A check that saves its event afterwards

**Decision.** With `save: after`, a check's write and its questions leave in one packet to each node. The primary answers from
its state plus an overlay of the entity's pending updates, and changes no state. It counts a check's event even when it
refuses the write. By default such a check never leaves a primary that is merely slow. [Guarantees](../docs/guarantees.md#checks-that-save-after)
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
attacker can cause both. So a copy keeps the event of each check for 2 seconds, whether or not it takes the write. In the stress
tests, ten bursts met a flood that had 10 to 50 of each burst's events refused, and one met a full memory that refused all 50.
None had more than 10 approvals.

We considered keeping such events for all the 30 s in which a client retries. At the full rate the bound on their number is
reached within a few seconds anyway, and a hot entity would go on paying for them long after the overload.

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

An overlay keeps what it has judged until its shard changes, and then judges everything again, under the shard's lock.
`go test ./internal/engine -bench ReadOverPending` asks a card's five questions:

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

That cost can [keep an overload up after a stall](../docs/faults.md#a-stall-at-high-load). Reading over pending updates then took half of the nodes'
CPU, spread over judging, summing and scanning. A sequence used to sort all its pending items for each read. It now sorts only those that its
limit leaves, which took a read over 4,096 from 790 to 25 µs (`-bench ReadItemsOverPending`), and did not end the overload.

We also tried counting only 256 pending events while a shard refuses writes. In five pairs of runs, fewer events were refused each time: 68 to
138,000, against 28,000 to 1.4 million. But 40,000 to 129,000 checks were incomplete, against under 800, and one run still took over 10 s to recover,
so we left it out. Keeping an overlay and its sums across changes of the shard has not been tried.

## What a review found

- `Close` waited 2 s for pending events, and then dropped them and returned nil. A shard may refuse writes for 10 s.
- A gateway closed a retired client under its own lock, so that wait would have stopped all its calls.
- An event that conflicted with a pending one was called `rejected`, which means that it counts nowhere. If the pending one is
  lost, it may be saved after all, so it now has `may_count`.
- A named check whose sum overflowed got 503 in place of 422, since its event was `unknown`.
