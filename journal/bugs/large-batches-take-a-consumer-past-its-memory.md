# Legal batches of small records take a consumer past 1 GiB

State: fixed

Found by an independent tester, at 18b4357, against a broker that imitates Kafka.

## The promise

`docs/kafka.md`: a batch may have 64 MiB once decompressed. "Give a consumer 1 GiB of memory, whatever its backlog."

## Steps

1. Start a cluster in which `card` has a count. Create a topic of 4 partitions, with `max.message.bytes` raised to 100 MB.
2. Produce one zstd batch of 1,000,000 records to each partition. A record is `{"id": "P-N", "time": T, "card": "cK"}`, over 50 cards. For the second case, T is 7 minutes before the record's timestamp.
3. Start a consumer with `--dead-letter`, on 4 cores. When it has caught up, read `VmHWM` in its `/proc/PID/status`.

## Expected and seen

Expected: a peak under 1,024 MiB.

Seen: 937, 1,256 and 1,324 MiB with timely records, whose counts are right. With late ones, which become dead letters, 2,113 and 2,381 MiB. No memory limit was set. Under one,
the consumer would probably be killed at the same batch at every start, which was not tried. It takes a producer whose batches are far larger than the default.

Control: the timely records in batches of 10,000 peak at 450 MiB.

## Cause

`maxUnpackedBytes` and `maxBatchBytes` (`internal/tools/consume/fetch.go`) bound a poll by its bytes. Each record also costs a `kgo.Record`, an `event` and its updates (`Feed.encodeAll`), and
`session.writeLetters` builds all of a batch's letters at once, with seven headers each.

**Fix.** A batch is turned into updates and letters 16,384 records at a time, and each part waits for room in the queues. The tester's two cases then peaked at 753 and 914 MiB, once each, so the command also has Go collect
garbage at 768 MiB. The client decodes a whole batch at once, so one of over 1,048,576 records is too large, like one of over 64 MiB.

**Tests.** `TestALargeBatchIsReadInParts` in `internal/tools/backfill`, and `TestABatchOfTooManyRecordsIsTooLarge` in `internal/tools/consume`. The peak itself is measured by hand.

**Cost.** A batch past that limit is one dead letter, and its period is incomplete. A rebalance waits while a large batch is being saved.
