# What a consumer does when its brokers or producers go wrong

**Decision.** The consumer goes on by itself wherever it can tell what it has, and flags the period where it can't. It trusts offsets, and treats
timestamps as evidence. Only one of the fixes below changes how a shard applies its log.

## The problem

Kills and rebalances never gave a wrong count. But trials with misbehaving brokers and producers gave five wrong answers that were marked complete,
and one of them came from following our own error message.

## A truncated log

The consumer used to stop, and advise retiring the stream and starting again at the time of the loss. Retiring dropped the offsets of every partition
and released the IDs. Twelve minutes later, with `--disjoint`, 140 events counted as 230.

| option | verdict |
| --- | --- |
| A better message | Any step that drops the offsets depends on IDs, which expire while a person reads the message. |
| A command that lowers one partition's offset | It needs new rules, and a fence: a deposed consumer's batch would join the lowered offset and count. |
| **A generation in the offset's high bits** | Chosen. Going back is a step forward to the next generation, which shards of the second release already apply. Old batches are duplicates. |

A consumer can die after moving only some shards. The furthest shard therefore goes first, so that its offset tells the next consumer where the cut was.
The test kills the consumer at each command in turn.

The count is then exact for what was read, but the period is flagged anyway: the lost tail may have had unread records too. Since the consumer now acts
without a person, a false alarm costs more. Requests for offsets carry the leader's epoch, and metadata older than a saved record is refused.

Retiring and reading again is still possible, so a shard remembers when a stream was last retired, and `--disjoint` doesn't reach back past that. Keeping
the retired offsets instead was rejected. It would silently skip the records that a user rereads after correcting a mapping, and miss a mirrored topic.

## Gaps

Compaction was checked only at the start of a session. Checking more often would still miss a setting that is turned on and off again. We had believed that a
compacted record can't be told from an aborted one, but that holds only for a reader of committed records. On a gap, the consumer now fetches those offsets
uncommitted, and looks at the batches' headers. A topic without aborted transactions never pays for it.

The end of a gap from retention was the first survivor's timestamp, which a producer may backdate. It is now the present, unless the brokers stamp the topic.

Flagging every invalid dead letter would let one bad producer flag all answers for a day. Flagging none let a whole topic go to the dead letters unnoticed.
The line is 100 invalid records in a row, which is a guess.

## Lag

A producer whose clock was 20 s ahead gave a lag of 71 ms with 20 s of records unread. Ignoring timestamps altogether would hold every ID of a long backlog
until its end. So a timestamp moves the clock only to a minute before itself, and never to within 5 minutes of the present. Below that, only the brokers' end
offsets count. The consumer keeps one for each heartbeat, since with a single one a steady lag would show as up to twice its size.

## A late resend

A record that was late by its own timestamp never reached a shard, so nobody saw that its ID was known. The first design was a flag on the update, meaning
"recognise, but don't save". It failed on paper: the other shards would pass the record before its own rejected it, so after a wrong `--time-zone`,
"nothing was skipped" would be false. The consumer asks with a read instead, after looking in its own queue for an original that is still on its way.

## Change records

An update has its insert's ID, so it was a conflict for 10 minutes and a new event afterwards. A general filter flag would have left that default wrong.
Snapshot rows are skipped too, since their only sure time is that of the snapshot.

## Avro

The library refused schemas that registries hold, and decoded into maps, so that one record of 20 million items killed the consumer at every start. Rewriting
the schema for it would have mended the first. No limit on a record's bytes mends the second, because an array of nulls takes a few bytes at any length.
So we decode straight to JSON and stop at 4 MiB. That also lets a number field refuse bytes: `13 87` had been read as 1387. The library still writes the tests' records.

## Memory

Fetch sizes bound only compressed bytes, so the decompressor has a budget for each poll. The queues' bound was wrong too: it weighed an update by its own record,
but one update keeps its whole fetch alive. Measured on a busy machine, with the second release's consumer beside ours:

| backlog | peak before | peak after | CPU before | CPU after |
| --- | --- | --- | --- | --- |
| 1.5 million records of 640 bytes, zstd, 192 partitions, `GOMAXPROCS=4`; three runs | 1,621 to 2,792 MiB | 498 to 533 MiB | 20.7 to 21.5 s | 22.6 to 23.9 s |
| 10,000 records of 100 KB that compress to almost nothing; one run | 1,916 MiB | 159 MiB | | |

The tenth more CPU was not traced. Batches over the budget are fetched twice, and every record is searched for the marks of a change record.
