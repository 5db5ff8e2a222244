# How the client gathers writes, and why it never holds a read

**Decision.** A busy client holds writes back briefly to batch them, and sends at once when it is idle or its callers are all waiting. It
never holds a read. The waits that this page tuned have since been replaced by one set of rules in [the flow package](flow.md).

A message costs a node far more than the work that it asks for, so a client that sends each event by itself wastes the
cluster. A client that always waits 10 ms makes a caller who waits for each reply crawl at 100 events a second. The
client can't be told which kind of caller it has.

All the variants are in commit 6f2b530, chosen by `LATELY_EXPERIMENT`.

## Method

- **A stream:** `lately bench --clients 1 --checks-per-s 3000 --history 1 --duration 5s`, which is 20,000 events a
  second in calls of up to 8, on 384 shards. The client counted its socket writes and commands. One run each.
- **Callers that wait:** `go test -run none -bench WaitingCallers`, on three real nodes. Two runs each, both shown.

Both ran on 4 cores of a virtual machine that was busy with other work. The counts are steady. The rates are good to
about a third, and the latencies and CPU times of these runs told us nothing, so they are left out.

## Writes

| when a batch leaves | stream: socket writes/s | commands/s | 1 caller, calls/s | 8 callers | 256 callers |
| --- | --- | --- | --- | --- | --- |
| at once | 3,047 | 46,255 | 205, 515 | 2,685, 3,095 | 32,434, 28,754 |
| every 10 ms | 325 | 26,025 | 95, 94 | 739, 744 | 23,802, 22,819 |
| when nothing is in flight, or after 10 ms | 428 | 26,933 | 548, 480 | 2,249, 2,202 | 25,073, 31,653 |
| that, after a wait in proportion to the last batch | 419 | 27,164 | 582, 593 | 2,197, 2,239 | 23,653, 23,925 |
| **that, once calls have stopped coming** | 493 | 26,465 | 616, 509 | 1,677, 1,587 | 29,014, 26,303 |

The first two lose plainly: seven to nine times the socket writes, or a sixth of a lone caller's rate. The measurements
don't separate the last three, because those nodes took about 10 ms to reply anyway. We chose among them by reasoning:

- "Nothing in flight" alone ties the batch to the commit time. On a quiet cluster that commits in 2 ms it would send
  five times the commands, just when nobody would notice the saving in latency.
- The proportional wait was our first design. We took it for a dial that turns up smoothly with load. It is a switch:
  if a batch of *n* calls earns a wait of *kn*, the next batch has *kn* × rate calls, so the wait either grows to its
  limit or dies away. Where it flips depends on how many events the caller puts in a call.
- Waiting for a lull asks the real question: is anybody else coming? A stream never pauses, and gets the whole 10 ms.
  Callers that wait all go quiet together, and lose 2 ms at most. That costs 8 such callers about a quarter of their
  rate, which we accept. A lone caller's lull is zero.

A surprise: gathering cut the socket writes sevenfold, and the commands not even in half. With 384 shards and 460
updates in a batch, most commands still hold one or two updates. What is saved is system calls and wake-ups, which is
why all shards are flushed together and not each on its own timer.

### Order without stop-and-wait

The events of one call must be saved in order, retries included. The usual ways, both only reasoned about, are one batch
in flight for each shard, which makes a check that saves its event wait behind a batch, or sequence numbers that the
shard remembers for each client, which is more replicated state. Instead, all that a call has for a shard goes in one
command. A command is logged whole, and a resent one is all duplicates or all new. So batches need no order among
themselves. The price is that overlapping calls have none either.

### A hot entity's retries

Retrying pushed-back updates until their context ends would fill the shard's queue with them, and their neighbours
would be refused by the client after the node had taken care to spare them. Failing them at once would turn a passing
spike into errors. They retry with backoff in a small room of their own, and fail at once when that is full.

### `saved` or `duplicate` after a lost reply

The first version said `saved` when a retry found the event already there, reasoning that the lost try was its own, and
that otherwise nobody would ever be told `saved`. The history checker found 165 violations in one run: a caller's retry
of an *acknowledged* event, sent to a frozen primary, also came back `saved`. The client can't tell the two apart without
the shard remembering which try saved each ID. `duplicate` is true in both cases, so it is passed on as it came. To
keep a false alarm from causing one, a late reply from a node that the client had given up on still counts.

## Reads

Each connection has one goroutine that writes whatever has collected while it woke up or wrote. We tried holding reads
back as well.

| a read leaves | stream: socket writes/s | 1 caller, checks/s | 8 callers | 256 callers |
| --- | --- | --- | --- | --- |
| **at once, with whatever else is ready** | 5,744 | 6,618, 6,084 | 54,421, 35,654 | 143,721, 148,005 |
| when the last write is answered, or after 400 µs | 4,213 | 5,714, 6,608 | 32,028, 41,474 | 117,299, 142,606 |
| at most every 400 µs | 3,960 | 1,412, 1,402 | 8,092, 8,041 | 152,694, 149,534 |

Spacing saves a third of the writes and costs a few callers four fifths of their rate. Part of that is Go: an idle
process rounds a short timer up to a millisecond. Waiting for the reply saves a quarter and harms little here, but on a
real network it adds up to its whole limit to a check, and it holds reads longest when a node is slow already. Neither
moved the nodes' CPU by an amount that we could see. A busy node coalesces by itself, since it takes all that is in its
socket with one read, and its limit is the applier ([threads-and-gathering.md](threads-and-gathering.md)). We didn't
compare the three at full capacity.

## No goroutine or timer for a call

At 270,000 calls a second in one process, a goroutine and a timer for each would cost about as much as the call itself
(reasoned, not built). One goroutine for reads and one for writes tick while there is work, and look at each distinct
context once. Calls aren't pooled: a hedged read can be answered after its call has ended, and the answers, which the
caller keeps, are most of the bytes anyway. A call of one event is one allocation.
