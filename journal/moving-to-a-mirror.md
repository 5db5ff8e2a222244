# A stream moves to its mirror by time

**Decision.** With `--mirror`, a consumer starts the new topic 11 minutes before the slowest shard's clock. Each shard notes its own clock, and until the mirror has passed that, it skips the events that are too old to be news.

## The problem

Offsets mean nothing in a mirror. Version 4 refused a topic of other brokers, and took one with another ID for a topic that was created again. It read that from its start, and flagged the whole period until a repair.

## Options

| option | verdict |
| --- | --- |
| Translate the offsets with MirrorMaker's checkpoints | Those are of a consumer group, and each shard has offsets of its own. Other mirroring tools have none. |
| Start at the stream's clock | A producer's timestamp may be 11 minutes older than the clock, in a record that is still saved. |
| Start 11 minutes earlier, and rely on IDs alone | IDs last 10 minutes, and an event may be 5 minutes older than its record. The oldest would become dead letters, and be flagged. |
| Have the consumer skip the oldest | Shards stop at different moments, and have forgotten different IDs. |
| **Each shard skips them** | Chosen. An event whose ID may be forgotten, and that is over 5 minutes behind the shard's old clock, was either taken or late. |

Only the last was built. The flag is the operator's word, and may stay in a deployment for years. So on the same brokers the topic must also have a record from before the move, or a topic that was deleted and
created again would lose its unread records unflagged.

`TestAStreamMovesToItsMirrorWithNothingLostOrDoubled` switches mirrors among restores, outages, zombie consumers, imports, repairs and erasures, and allows no dead letter and no flag of the stream.

The first version trusted that the mirror "has or will get" every record. A test as a user moved to one that was still behind: the consumer took its end for an idle topic, and short answers were complete. Each shard now keeps the
newest event time of each stream, and a mirror that doesn't reach it is refused. What the first topic got after that, and never passed on, can't be seen from the mirror, any more than a producer's backlog can.
So [a move marks that period](bugs/a-mirror-lacks-its-tail-unflagged.md).
