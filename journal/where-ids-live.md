# Event IDs live in a log, with an index that is never saved

**Decision.** A shard appends each event's ID to a log in memory, with a hash index that points into it and is never saved.
Expiry only moves the head of that log. For events whose IDs have expired, [the ledger](history-ledger.md) takes over.

## The problem

Every update remembers its event's ID for ten minutes. At 66,667 events a second that is 93 million IDs on a node,
ten times the size of 200,000 accounts. So IDs decide the memory, the size of a checkpoint and much of the time of an
update. The budget was 45 bytes an event, which is 19.4 for each of its 2.32 updates, at any rate and so with a table's
slack included.

## Two tables, both built

- **Tagged table.** Whole IDs in the cache lines of an extendible hash table, 16 bytes each with the minute at which it
  expires. An expired entry is a free one. This was the starting design.
- **Log and index.** IDs are appended to a log, 13 bytes each. A hash index of 4-byte slots points into it. Expiry moves
  the log's head, and a slot that points before the head is free.

384 tables grew to 105 million IDs in all, four to a table at a time, with the same look-ahead. It was one run on a
busy machine (`BenchmarkWhereIDsLive` at commit 330ba66), and the times include faulting in fresh memory.

| | bytes an ID, least to most | ns to check and add | ns to write to a snapshot |
| --- | --- | --- | --- |
| tagged table | 20.6 to 34.9 | 328 | 12.0 |
| **log and index** | 19.2 to 20.4 | 237 | 2.2 |

The table doubles, and all shards double together because they fill at one rate. In the log only the index has slack,
it grows by about a third, and each shard draws its own size so that they don't grow in step.

The log also made three rules trivial, which mattered as much:

- A snapshot must hold no ID from after its cut, or replay would drop those events. Here it is a range of positions.
  The table needs a flag on each entry, and may not reuse an expired one while the snapshot runs.
- "A schema change between two tries is no conflict" is a comparison of two positions, not a guess from a minute.
- An object that an import is filling needs a set of IDs that doesn't expire. It is the same type with a head that
  stays put.

The price is that resizing means building a new index from the log, so a growing shard inserts each ID about 3.7 more
times. That is 7% of the applier's time for the first ten minutes of a load, and nothing afterwards. The worst point of
the cycle is 47 bytes an event, a little over the budget.

## Only reasoned about

- **IDs inside the entity's record** would save a cache miss and need fewer bits. But at the rate above an average
  account has 200 live IDs, so most would spill to a table anyway, and an event that matches no object would have to
  create a record.
- **A table for each minute** makes expiry free, and a lookup eleven misses.

## How many bits

I first sent 80 bits of ID hash in each update. Only IDs of one entity need telling apart by the hash alone: the
shard mixes in the key's hash, which it computes anyway. So an update carries 72 bits, and the log holds 80. That took
2.3 bytes off each event in the log. The fingerprint is hashed with spare bits of the ID, so even a bot's identical
events need 96 equal bits to be mistaken for a retry.

## After a wrong clock

Once a wrong clock is set back, IDs that it expired are gone, yet their retries are no longer late. So the shard
remembers the newest event time among forgotten IDs, and refuses anything up to it as too late. With a right clock
that time is always nine minutes old, and the rule never fires.
