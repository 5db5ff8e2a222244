# What a file's key means

**The problem.** A key is compared byte for byte, and exports change its text. A tester wrote one table with current pandas, polars, DuckDB and PostgreSQL, and found five ways to a wrong answer with no flag. Each reader had its own doubts: CSV doubted `4021.0`, Parquet only that and a few words, JSON nothing, and the list of keys to erase had a fourth set.

| Option | What happens |
| --- | --- |
| Convert every whole number with zero decimals | It needs no flag. But `2.0` is also a version, and a cluster that has `4021.000` from an earlier import would get `4021` beside it. As an event's ID, the same row would count twice. |
| Convert in the schema, for clients too | All senders would agree. It changes what a log entry does, and a client's string would no longer be its own. |
| A note for each doubt | JSON had that. The import succeeds, and a nightly job's notes go unread. |
| **Refuse, and name both flags** | One more flag for some files. No stored key moves. |

The last was chosen. `findTrace` names the doubts, and each reader asks it. A spelling that was converted before, such as `4021.00` in a CSV column whose name ends in `id`, still is. So the rule for names is uneven, on purpose: making it even would move stored keys in one direction, or refuse working commands in the other.

**A stream's text is not doubted.** Its producer is a client, and a refusal there would be a dead letter. A JSON *file* was first left out for the same cause, since it may be a copy of what clients sent. But polars writes decimals to JSON as strings, and nothing in the file tells the two apart.

**Which values.** Those whose spelling changes an answer: IDs, keys and members, and now also a counter's groups and a check's keys and members. The kind of a record, as in `--absent card_id:type=login`, was chosen among the fields that aren't compared. It keeps the old list, since clusters store flags under that name, and `by: type` is common.

**The test with the real tools found one more.** `TestRealExportsAgree` reads 81 exports with each command. On its first run the replay took `4000.000` where the import refused it. A replay drops the objects that its check doesn't ask, and with them went the knowledge that the field is a member. It now judges by the whole schema, as a load does.

**A wrong first version.** `77,000` was refused, and the advised flags made it `77000`. But its neighbour `4,021` stayed as it was, so following the advice left most keys wrong. A file with thousands separators showed that. Those flags now read every whole number of the field, and a key with such commas is refused without them. One with points isn't, since IP addresses look the same.
