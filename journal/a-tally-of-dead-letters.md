# A shard kept the tally of dead letters

Rules 7 [deleted it](#why-the-tally-was-deleted). The first sections describe it as it was.

## The problem

Ten dead letters among 100 records of a partition are a run, and flag their period. The count lived in the consumer, which committed it each second as metadata of its Kafka group.
So a kill, or a new or expired group, [hid a run](bugs/answers-lack-dead-letters.md). After a crash, the records' numbers were also estimated from offsets.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Flag every dead letter | It needs no count, but one late event would flag a large merchant for a day. |
| Judge the last 100 records again after each assignment | It can't tell a dead letter from a record that an earlier mapping accepted, and only a shard knows that an ID was reused. |
| Commit to the group after each rejection | A reset group still forgets, and its coordinator could hold the stream up. |
| Send the count to every shard with its offsets | Each heartbeat would carry it to every shard, and a shard that halts at a rejection stands at an offset for which it has no count. |
| Keep the letters' offsets in one shard, and read again from the oldest | Skipped records don't count towards the 100, so that could be a whole snapshot at each rebalance. |
| Keep numbered letters in one shard, with a numbered offset that all shards have passed | Chosen. |

A consumer saves a rejection's marks, then the tally, and only then lets a shard pass the record. The next consumer reads from the tally's offset, which is about a second behind the shards, and so numbers each record alike.
A save names a hash of the tally that it replaces, so a deposed consumer can't undo its successor's. A partition with no recent dead letter has no tally, and costs nothing.
A batch with dead letters costs one more command, and one for each shard if it is in a run. That cost wasn't timed.

A tally holds no keys, since no erasure would find them there. So a late record from before a restart is read again if it becomes part of a run. Past 256 letters of a kind, a tally keeps
only where the flood ended, and any further letter before that place counts as in a run.

A mark's edges still depend on when its record was read: it begins by the partition's clock, and ends at the shard's present.

## Records with no readable time

Nothing in a topic [bounds the age](bugs/a-backlog-that-cannot-be-parsed-lies-outside-the-mark.md) of such a record's event. A loss of all history is sound, but ten broken records would then take an export of the longest `keep` to repair.
Searching the broken text for a time helps only with text. So the run's period stays as it was, and a note on that period flags every earlier window until a repair covers the period.
Windows that end now were flagged anyway, so only those that end earlier pay. The operator, who has the dead letters, chooses how far back the repair goes.

## Evidence

`TestAnySplitOfATopicGivesTheSameCountsAndFlags` passed 10,000 seeds. Each part was then taken out by itself:

| Taken out | Seeds that fail, of 400 |
| --- | --- |
| Loading the tally | 265 |
| Numbering the records between the tally's offset and the shards' | 178 |
| The hash of the replaced tally | 7 |
| Reading late records again | 33 |
| Noting [lacks](needed-values.md) | 173 |
| Lacks in a checkpoint | 92 |

A backlog with aborted transactions, read while consumers were killed, counted too much in 2 of 7 runs of one seed, and 0da54a9e in none of 6. That looked like a fault of reading again from a tally's offset.
But the one extra dead letter that was traced belonged to an aborted transaction. When a fetch reaches its request's `MaxBytes`, `kfake` leaves out the last partition's list of aborted transactions.
A plain client with no consumer showed it: of 10 aborted records it got none with a limit of 1 MiB, and 2 with one of 3,000 bytes. No consumer can tell such records from committed ones.

## Why the tally was deleted

The first row of the options was the right one. A threshold leaves every loss below it unflagged: [one slow producer among twelve](bugs/scattered-late-records-leave-a-card-complete.md) cost a card all its payments.
A merchant that is flagged for one late event does lack that event. Runs had come to serve four purposes, and each needed its own answer:

| A run of | Now |
| --- | --- |
| late records | Each marks its own entities. |
| invalid records with no readable time, which flagged all earlier windows | Each notes that for the objects and entities that it concerns. |
| invalid records with a null for one of several keys, as logins have | They flag only the entities that they name. The run flagged all, needlessly. |
| records that name no entity, though the mapping excuses them | Ten within 100 offsets still flag all entities. |

The note of all earlier windows could not be the old one, which only a repair ends: one test message would then cost a repair, where `--unreadable-is-junk` is enough today.
So it has the name of the record's lack behind a prefix, and whatever explains that lack ends it too.

The last row was first meant to go as well, since the operator has said that such records are junk. But that flag is given once, for one test message, and stays. A producer that changed its format a year later would have
left every card at 0, trusted. No single record can show that, so a count remains (`consume/junk.go`). It decides nothing for a mapping that excuses nothing. It counts offsets, so a new consumer reads the 100 before its first junk again,
and no shard keeps anything. The price of offsets is that skipped records dilute a flood. That was a bug when runs were the only flag, and here needs inserts that are junk among updates that are not.

Shards still apply the old entries under the old rules, and drop their tallies at the switch to rules 7.
