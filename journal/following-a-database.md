# Making a table say what its database says

Release 1bcdac62 read change records as events, and checked a mapping against a list of known mistakes. Beside a real PostgreSQL and Debezium, testers then found a dozen wrong answers with no flag, all in plain use.
The list could only grow, so this design states what a table needs of a change: the row before it, the log's time, an order among its key's changes, and an ID of its own. `ingest/tablerows.go` checks those four for every record.

## Removing a row

| Option | Why not, or why |
| --- | --- |
| Flag the table whenever a delete doesn't meet its `delete`, as before. | A plain delete in the plain envelope could never work, and a changed key needs two effects from one record. |
| Make up a second event that meets `where` and `delete`. | It would count in every object without a `where`, and a table need have no `delete`. |
| **An update that gives a deletion to one table, and nothing to other objects.** | Chosen. Shards have always taken such an update, so no format or rule changes. |

Where a delete's own event does the same, it stays the only update. So the ledger of a stream that followed the old manual is as before, and its files still match it. The price is that a file can't carry a removal, and is refused if it needs one.

## What to believe of the row before

The first idea was to treat nulls as unknown. The real connector showed that wrong: it writes 0, an empty string, the year 1970 or the column's default. The second was to believe a whole row if any other column had a real value, but
a default looks like one. What is left is evidence for each value: it is in the Kafka key, or Connect's schema names another default, or the database always logs whole rows, or the operator says so. A blank key is never believed by itself,
not even in the Kafka key, since `message.key.columns` builds that from the same blank row.

To remove a row whenever its key is known would be simplest. But a topic of profiles has the same key as a blocklist, and its deletes must not unblock a card. So an unknown `where` flags that one entity.
Two versions removed the row all the same, if `--set` or `--carries` named the table's kind. In the first, any Kafka key would do. A tester keyed a table with soft deletes by `message.key.columns`, and an update of a card's inactive row removed its active one.
The second took a row before that was nothing but the record's key for proof of a primary key. [That was wrong too](bugs/a-change-removed-a-row-that-it-did-not-prove.md): no record tells the two kinds of key apart.

## Order

| Option | Why not, or why |
| --- | --- |
| Store the place in the log with each row. | It changes the format of rows, pending updates and loads, and an export has no such place. Each connector spells it differently. |
| Let a streamed change always win. | A change from a backlog would undo a later load. |
| Raise each time to the partition's latest. | PostgreSQL's commit times cross all the time, so unrelated events would move by a millisecond, and no longer match their export. |
| **Raise it to the latest of its key,** in 4,096 elements by hash. | Chosen. The ID stays, so a resend is still a duplicate. A new consumer starts from the latest time in the partition's last 1,000 records. |

Two partitions have no order, so a key must keep to one. The check needs no count of partitions: a record in partition 0 is always fine, and any other must have the table's key as its own.

## A load beside a stream

A margin in the manual would leave every running job exposed. A margin that always applies would keep a load from ending a flag of the last minute, which is just when an operator runs one. So the tool goes back a minute, but no further than the end
of a gap that it can close. Five minutes would cover slower standbys, but while the stream has silently missed a change, the margin keeps the stale row. One minute is PostgreSQL's default `wal_sender_timeout`.

## Spellings

The first version gave every stream the export's spelling, on the guess that the old ones matched no check. A tester showed that wrong: drivers return a `char(n)` with its padding, so a stream that was right under 1bcdac62 split its keys
at the upgrade, with no flag. To tell old streams from new ones needs a mark that outlasts restores and promotions, which the cluster doesn't have. So such a string is ambiguous in every stream, until `--as-exported` or `--verbatim` picks a spelling.
An established stream goes on with the record's own, flagged.

## What it costs

`BenchmarkDecode`, on one core of a shared machine, in two alternating runs of each:

| Record | 1bcdac62 | Now |
| --- | --- | --- |
| An ordinary event | 1.7 µs | 1.7 µs |
| An insert in its envelope | 8.0 to 8.1 µs | 9.5 µs |
| The same with 2 KB of Connect's schema | 14.0 µs | 15.2 to 15.7 µs |
| An update of a table's row | 11.9 µs | 24 to 27 µs |

An insert's extra time went to looking at the name of its ID's column, which is now done once. A table's changes are few beside payments, so their cost stays.

## Mistakes on the way

- A removal that is no event got no turn among a consumer's alerts, so the next record's check saved its row first, and the removal then won. It now ends the wave for its key.
- A skipped record was dated only by Kafka's timestamp. With the database's clock ahead, the rows were newer than the flag of their `TRUNCATE`.
- Both halves of a changed primary key have one place in the log. They got IDs of their own only if no other object took them, so beside a counter the insert passed for a resend of the delete. A tester found that, and the model now has a counter too.
- A lost slot was dated by when the last change was sent. A tester showed that a connector which is behind loses older ones.
- Shards at first told every caller of a table's streams, and the last release's `lately load` refused that answer. The test of two releases showed it, and now the caller asks.
- The load's margin went in without the model of `TestTheWhole`, which dated loaded rows at `--as-of`, and failed until it was told.

The real test was accepted after it had failed with each of five fixes taken out: the removals, the doubt of zeros, the check of partitions, Connect's types and the padding.
