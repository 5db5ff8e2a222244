# A topic as a source of rows

**Decision.** A top-up and a fill can read a period of a topic. The consumer's decoder makes the rows, and from there on they are a file's. So a topic must give the same evidence as a file that it has every event.
A fill still needs a row for each event of its entity type.

## The problem

A [top-up](top-ups.md) must be done within an hour, and a warehouse's export is often hours behind. A fill needs events up to the schema's change, so an analyst had to wait for the next night's export.
Both sets of events were in Kafka. A dump with `kcat` served only for plain JSON whose mapping reads no key, header or timestamp, and its operator had to choose the offsets.

## Options

| Option | Why, or why not |
| --- | --- |
| Set the stream's offsets back | Shards take a stream's records once, by offset. Going back needs a new command in the log, and does nothing for a topic that no consumer reads. |
| Decode to a temporary JSON file, and run the command on that | No change to the jobs. But each event would be parsed twice and stored twice, and a second mapping must turn Avro's values into the same ones as the first. |
| Give the reader of files a format for records | It would bring the files' checks along. But Avro's and Protobuf's doubts are judged in the consumer's decoder, which the files' workers don't use. |
| **The consumer's `Reader` hands rows to the job's encoder** | Nothing is written twice, and no node changes. The job still sends nothing until it has read and compared all. |

## What is evidence

I first meant `--carries-all-events` to stand in for `--events`, since the operator has made that statement about a stream already. That is wrong for the very gaps that a top-up ends.
After an unclean election the topic lacks records, its offsets have no hole, and the statement was true when it was made. A topic that was created again looks whole too. So the count stays, and a fill keeps its comparison with the ledger.

The check of retention is therefore not what keeps answers right. It comes first because it is cheap, and can name the time from which the topic is whole.
Its rule is the one for a stream's `--start`: a partition that has lost records must still have one from before the period. A partition that was idle for its whole retention fails that, although it has lost nothing of the period.
The topic's `retention.ms` could excuse it, but says nothing of a deletion by hand, or of yesterday's setting.

A consumer saves a record that lacks a value, and flags the objects. A job that did so would end one gap by opening another, so it refuses, as for a file.
A null is ambiguous until some record has shown that the column beside it is another value. Up to 1,000 such records of a partition wait, and are judged again.

## Where to stop

An event's record is stamped from a minute before it to 5 minutes after. The brokers can find the first offset with a later timestamp, but one producer with a fast clock would put that in the middle of the period.
So a partition is read until 4,096 records in a row are later, the same run that lets a consumer's clock jump. A record beyond that is missed, and the count then refuses the top-up.

## A fill from only the events that its object takes

This was asked for, and is not built. An object of chargebacks needs perhaps one event in a thousand, so it would save far more than the columns do.

The [ledger](history-ledger.md) has one count and two checksums for all of an entity type's updates in a span. Any subset of a span is as good as any other to it, so an export that ends a day early would pass.

| Evidence | Why not |
| --- | --- |
| A tally for each value of a field such as `type` | The shard sees only an update's inputs, so every update would carry that value, and the hot path would pay. Tallies begin when they are switched on, so a 90-day object could be filled that way only 90 days later. And the next object's `where` may test another field. |
| An existing counter with the same `where` | A repair uses that, entity by entity. But a new object is usually the first with its `where`, or the first with so long a `keep`. |
| A count that the analyst states | It would come from the same table as the export, and be short by the same rows. A top-up accepts a count because nothing better can exist, and checks the known IDs beside it. Here nothing could be checked. `--force` is that statement already. |

Fewer columns do work, with `--since`. The checksum of IDs and times still shows a missing row, and that of the values can't be split by column.
Dropping the second check whenever a column is absent would need no flag. But most exports lack some optional column, and those would lose the check that refuses amounts in the wrong unit.

## How it is tested

Cases on real shards cover the period's edges, retention, each kind of doubtful record, and a fill with and without files. [The test of the whole](one-test-of-the-whole.md) tries two of three top-ups and fills from its topic first, which may have lost records or never had them.
Two tests run the commands against imitated brokers, with an aborted transaction, deleted records and compaction. Like the consumer, it has never met Apache Kafka itself. [The gaps' page](gaps.md#the-targets) has a run under load.
