# Each shard keeps its own offsets, and IDs wait for the slowest stream

**Decision.** A shard records, in its log and its snapshots, the offset up to which it has taken everything of each Kafka partition. It takes a
consumer's command only if that starts at or before this offset. Kafka's committed offsets are written for monitoring, and never
read. While a stream is behind, the shard keeps the IDs of all events in memory, up to a bound. Past the bound it doesn't guess: the
stream's events of that time become dead letters, and answers say that they are incomplete.

## The problem

The first release remembered an ID for 10 minutes, and rejected an event after 5. A team's own consumer was therefore right only
while it was never more than a few minutes behind. After a longer outage, the one way to load the backlog was an import with the
admin token, which counted again whatever the consumer had saved but not committed.

There are three ways for one event to arrive twice, and no one mechanism covers them all.

| the second copy comes from | it has | what recognises it |
| --- | --- | --- |
| a consumer that was killed, rebalanced or rewound | the same offset | the shard's offset |
| a producer's resend | another offset, perhaps in another partition | its ID |
| the stream, after a check saved it | no offset the first time | its ID, perhaps hours later |

## Where the offsets live

Only the last of these was built. The others fail on paper.

- **In Kafka's group, committed after the save.** A kill between the two replays some events, and after 10 minutes their IDs are gone.
  A restore would leave the offsets ahead of the data.
- **The highest offset that a shard has seen.** A deposed consumer's late batch, or a retry, can then pass over one that never
  arrived.
- **A contiguous prefix for each shard and partition.** A command names the range that it covers, even where that has no update for
  the shard. A consumer that lost its partitions needs no fencing: what it sends is either had already or is the true next range. A backup
  carries the offsets at the same cut as the events, so a restore needs no code in the consumer at all.

The price is that a consumer has one command in flight to each shard, and that each shard must hear of each partition. Heartbeats do
that once a second. They first counted as live traffic, which made an idle cluster throttle its imports, so they now queue as
imports do. One shard that takes no writes also stops the whole stream, once 64 MiB wait for it.

A shard never passes an update that it rejects. The consumer writes the dead letter, and then sends the range again without it. The
other order is a round trip shorter, but a kill in between would skip the record without a trace.

## IDs in memory or on disk

The alternative was to keep every ID on disk by event time, at an estimated 30 bytes an event and copy. That survives any outage, but
costs every user all the time, and moves and backups would carry it. It was not built, so the two were never measured against each
other. Holding IDs in memory costs nothing while streams are current, since it only delays the expiry of a log that
[exists anyway](where-ids-live.md).

Its limit is real. At the target of 60,000 checks a second on 96 nodes, each with a payment of four entities, a node gains 7,500
IDs a second. The default bound lasts for an hour beyond the usual 10 minutes, and a day takes 15 GiB a node.

The bound was first reckoned at 20 bytes an ID, the table's usual cost. With a stream stuck for a simulated day and a bound of a
million IDs, a shard peaked at 24.7 MB, so a node would have passed its budget by a quarter. It is now reckoned at 25.

A backlog's own IDs needed a second table. In the one log, behind those that checks had saved during the outage, none could expire
until the stream had caught up. The second table ages by event time. A quiet partition, which is read to its end at once, then put
recent IDs at its front and blocked it in the same way. So an ID from over 10 minutes ahead of the slowest partition goes to the first
table, and when the tables fill, consumers pause the partitions that are ahead.

## A partition's clock

Lag, lateness and the expiry of IDs all go by one clock for each partition. When a consumer reaches the end that it saw at some
time of the cluster's clock, it takes that time. Until then it has only the records' timestamps, which by default are the producers'.

The first rule took the earliest of each 32 records, so that one fast clock could not move it. But producers send batches, and 32
records in a row from one of them are normal. Two tests showed what followed.

- A run stamped a day ahead set the consumer's clock there. The shard cut that down to its own time, at every heartbeat, and so
  reported no lag after an hour without brokers. Timestamps ahead of the cluster's clock are now ignored.
- In a backlog, 200 records stamped an hour ahead made the honest ones after them late. A step of over 5 minutes now takes 4,096
  records in a row. That is a heuristic, and a longer run still sends good events to the dead letters. `LogAppendTime` has no such case.

## Other wrong guesses

- To avoid repeated dead letters, the consumer passed silently over an unreadable record if any shard was already beyond it. But a
  schema change restarts the consumer just when the shards are at different offsets, and can make a record invalid that only some
  have. The others lost it without a trace. It is now always a dead letter, with `may-count`.
- The manual said not to compact the topic. A record that compaction removed looks like an aborted one, so nothing would ever have
  shown the loss. The consumer now refuses such a topic, and has since [learnt to tell the two apart](streams-that-go-wrong.md#gaps).

## Judging it

`lately verify` needed no broker of its own: it takes an address, and only its test links `kfake`. An event in a topic has no
acknowledgement, so the load makes one from the lag. That caught a consumer that was made to drop records, but not a shard
that was made to understate its lag, since the slowest shard hides the others. So traced cards are also held to each answer's own lag. The benchmark
takes its acknowledgements from the lag too, which is why its waits for acknowledgements are no measure of the consumer.

A first run of 200 faults of nodes and 35 of consumers, with 130,000 writes through the topic, broke no promise.
