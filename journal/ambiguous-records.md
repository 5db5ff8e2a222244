# A record with two readings is reported like one that lacks a value

## The problem

Testers showed seven kinds of record that the consumer read in one of two ways, with no flag. [The manual](../docs/kafka.md#when-a-record-is-ambiguous) lists them. Most were written down as limits.

## The options

| At such a record | Verdict |
| --- | --- |
| Stop the consumer | Rejected on paper: an upgrade would stop streams that run today, and a stopped stream flags every object. |
| Make it a dead letter | Rejected on paper: the usual reading is often right, and the events would need an import. |
| A new kind of note on the shards | Rejected on paper: it would work only after an upgrade's switch, and do what the note of a lack does. |
| Keep the old reading, and note a lack whose name begins with `ambiguous` | Chosen. The shards, the metric and repairs needed no change. |

Since the stream keeps the reading of the last release, the setting that confirms it can end the flag, as `--absent` does. The other setting changes what is saved, so it ends nothing, and a repair must follow.
A file or a new stream has saved nothing yet, and is refused by the same code (`internal/ingest/ambiguity.go`).

`--absent account_id` was first meant to say that Protobuf's 0 is a null. But streams already give `--absent amount` for logins, and a set of amounts would then have lost its zeros unflagged. So that has its own flag.

## Which records `--absent` excuses

| `--absent` names | Verdict |
| --- | --- |
| The objects that it excuses | Rejected on paper: if `card.attempts` has no `where`, logins lack the card for the same objects as renamed payments do. |
| A kind that a survey finds to separate the records | Rejected on paper: a note doesn't know its records, so explaining logins would end the flag of payments too. |
| A kind by a field that the schema alone decides, which is also in the note's name | Chosen. The alert then prints the narrow setting, and it ends just its own notes. |

A consumer names at most 16 kinds, so a field with many values can't fill the shards' notes. A dry run prints the bare field if no record of its sample has the value.

## What still differs between a file and a stream

Both find a record's lacks by the same code. A stream flags each. A file is refused if the row also has an undeclared column, whatever other rows have. A row with no such column is saved with a note:
no other name can hold the value, whereas a stream's record has a key and headers too. To refuse those as well would break every import of one kind of event that works today.

A table's empty cell is a null. So a CSV export that spans a rename, with both columns in its header, is read as a stream is whose old column stays as a null: unnoticed, unless the field is in `require`.
To refuse every empty cell beside an undeclared column would refuse most true exports.

## Not tried

The rules follow the documentation of Debezium and of Confluent's registry, and the registry's source for the order in which it searches contexts. They ran only against imitations of the brokers and the registry.
