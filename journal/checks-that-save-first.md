# A check that saves its event first

**Decision.** A check that saves first sends its questions with its write, and gets the answers in the write's reply. Such
writes are urgent: each starts a round at once, unless an earlier one is still unanswered. The waits that this page tuned
have since been replaced by one set of rules in [the flow package](flow.md), and a check that can't wait for
the disk uses `save: after`.

## The problem

At 24,000 checks a second, plain checks had a p99 of 2.6 ms, and those that save their event first 33 ms, against a target of
8. The servers were 86% busy where plain checks kept them 64% busy. Each such check makes four urgent writes, each started
a round at once, and the answers then took a second round trip.

## Method

`lately bench --scenario save-first --history 10 --duration 8s`, 3 nodes on 6 cores of a quiet 32-core AMD EPYC virtual
machine with one virtual disk. **One run each** unless stated. The engine got faster between the two tables.

| 30,000 checks a second | p50 ms | p99 ms | server µs a check |
| --- | --- | --- | --- |
| a round for each urgent write; 192 shards | 7.6 | 23.6 | 178 |
| urgent rounds 1 ms apart, and secondaries that let entries gather | 5.1 | 14.9 | 166 |
| the same, 2 ms apart | 5.6 | 16.9 | 162 |
| 1.5 ms apart, 96 shards | 3.9 | 11.8 | 152 |
| 1 ms apart, 192 shards, the answer in the write's reply (three runs) | 4.2 to 4.7 | 12.5 to 15.1 | 166 to 168 |

| urgent rounds apart | checks a second | p50 ms | p99 ms | server µs a check |
| --- | --- | --- | --- | --- |
| 1 ms | 1,000 | 1.3 | 2.3 | |
| 1 ms | 10,000 | 2.4 | 4.9 | 403 |
| 1 ms | 20,000 | 3.1 | 7.6 | 228 |
| **2 ms** | 20,000 | 3.5 | 6.8 | 203 |
| 1 ms | 38,000 | 13.6 | 94 | 145 |
| 2.5 ms | 38,000 | 5.0 | 11.0 | 127 |
| 4 ms | 38,000 | 6.3 | 13.1 | 125 |
| 1 ms, the data in memory instead of on the disk | 38,000 | 2.6 | 9.0 | 132 |

## What we chose

- **Urgent writes gather too**, for up to 2 ms, once a round has more than four. A lone caller still waits for nothing.
- **The query travels with the write**, and the applier answers it in the same reply. If it can't at once (no lease yet, a large
  answer), the client asks as before, so the path through failures is the old one. The client drops an answer that came with
  any update still undecided, since it might lack the event.
- **A secondary starts a small task at most every 10 ms.** Otherwise nearly every update is a task, a wake-up and a step of its
  own, on both secondaries.

## What is left, and wrong guesses

We expected the second round trip to be a large part. It was worth about half a millisecond and no CPU: the wake-ups that the
reads gave up went to more, smaller rounds. The servers use 4 to 5 cores at any load from 10,000 up, because group commit
fsyncs as often as it can.

At 38,000 checks a second and 2.5 ms, a write waited 1.5 ms for its round (p99 2.7), 1.4 ms to commit (p99 4.2) and 0.6 ms to be
applied (p99 2.8), and a check waits for the slowest of four. We blamed the disk, which three nodes share, but without it the p99
is still 9 ms. It is a chain of about ten wake-ups on cores that are 80% busy. With 48 shards it was 11.5 ms, so entries are
not the limit either.
