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

## A null beside an undeclared value

`{"amount": null, "total": 7}` is a rename, and `{"amount": null, "fee": 7}` is not. No option was measured on real topics.

| Option | Verdict |
| --- | --- |
| Take every null for the producer's word | It gave [short, complete sums](bugs/a-rename-that-leaves-a-null-is-unnoticed.md). |
| Take every null for a lack | Rejected on paper: it flags records in which no other column could hold the value. |
| Suspect only columns that are new, or that are never set beside the field | Rejected on paper: the verdict would depend on which records a consumer has seen. |
| Suspect only values of the field's type | Rejected on paper: any value fits a string, and most nulls are of keys. A rename may also change the type. |
| Ambiguous, until `--absent` | Rejected on paper: Avro topics would all need it, and it would hide the ordinary renames that they notice today. |
| Ambiguous, until `--nullable` | Chosen. A dry run prints it for every needed null, so that a later column flags nothing. |

That rule [refused ordinary exports](bugs/an-export-with-an-optional-field-is-refused.md), and the same rule for Protobuf's bools would have flagged most healthy streams. So the third option was built after all: a column that has come beside the field is no new name of it.

| Detail | Why |
| --- | --- |
| The two values must differ by more than case, punctuation, zeros at either end or a prefix | A producer writes both names for a while, perhaps one in cents. |
| A file is judged after the last file of its command | A small part of an export may have the field only as nulls. |
| A consumer reads the rest of its batch, and once the 10,000 records before, ahead of a flag | The verdict does depend on what it has seen, but a restart should flag no healthy stream. |
| An unset Protobuf column is told from the same column when set | An old producer leaves the new name unset beside the old one. |
| A deprecated field is doubted beside any column | Its producer has said that it is replaced. |

What it gives up: a producer that writes both names with unlike values, as an ID and its token, and then leaves the old one as a null. Suspecting a column whose name resembles the field's was rejected on paper, since `merchant_name` and `card_brand` are in every wide export.
Suspecting a column that maps one to one onto the field was too: in a small file, every unique column does. So were both tests together: a guest's payment has no `customer_id` and has a `customer_email`, and its rows are those of a migration to a token.
Only their order differs, and a rollout over many producers mixes that too.

Under `--absent`, an undeclared value stays unsuspected. A flag there would leave no setting under which a producer can add a column.

## Which entities are flagged

At first [all were](bugs/one-null-flags-every-entity.md), as for a missing column.

| Option | Verdict |
| --- | --- |
| Use the marks of missing events | Rejected on paper: they have no name, so `--nullable` couldn't end them. |
| A note for each entity | Rejected on paper: every read searches the notes, and past 4,096 they become losses that only a repair ends. |
| A list of entities in the note | Chosen. Its entities share one period, so an early one stays flagged while others keep coming. |

A null key is in doubt only because an undeclared value may be that key. So the list has the entities that those values name, and `"currency": "EUR"` flags the device `EUR`.
A busy topic fills the lists, as does a column of unique values, and then all entities are flagged. It still needs `--nullable`.

## What still differs between a file and a stream

Both find a record's lacks by the same code. A stream flags each, and a file is refused at each, with one exception. A file passes if it has no column at all for some entity's key, and nothing else is lacking or undeclared.
Such a file is about other entities, and an import never claims to be all of their history. A stream's later records can't be seen, so it gets no such exception.

## Not tried

The rules follow the documentation of Debezium and of Confluent's registry, and the registry's source for the order in which it searches contexts. They ran only against imitations of the brokers and the registry.
