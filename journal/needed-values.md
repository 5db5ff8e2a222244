# A record is judged by the values that it needs

[A later decision](ambiguous-records.md) replaced what this says of files that have both names, and of updates without the row before.

## The problem

Eight open bugs were of streams and files, and six of them gave wrong answers with no flag. Their files show why each fix had left a rest: a renamed field and an optional one are the same bytes.
The consumer chose between them by similar names and by counts of 30, 1,000 and 10,000 events. It kept those counts in memory, so a restart or a rebalance changed the verdict,
and it then read up to 100,000 records again to guess what it had forgotten.

## The rule

What becomes of a record depends on that record and the mapping. [The manual](../docs/kafka.md#when-a-record-lacks-a-value) has the contract, and `internal/ingest/lacks.go` the code.

| At a lack that nobody has explained | Verdict |
| --- | --- |
| Count similar names, as before | It misses a rename to `x` for good, and flags healthy streams until a repair. |
| Stop the partition, if the record also has an undeclared column | Rejected on paper: a producer's harmless new column would stop a stream. |
| Make the record a dead letter | Rejected on paper: the card's count would lose an event because its sum lacked an amount. |
| Mark an ordinary loss | Rejected on paper: it flags every object, and an optional field would cost a repair. |
| Save the record, and note the value and the objects on every shard | Chosen. `--absent` deletes the note, and a repair removes its period. |

The note is on every shard and for all entities, since a lacked key names no entity. So one odd record flags an object for the whole cluster until someone explains it. A mark for
each entity would be finer where only an input is lacked, but a rename would soon overflow those marks.

## Details that the rule left open

- **An object stops at the first lacked value that rules it out.** A login that lacks `card_id` and `amount` asks only for `--absent card_id`. To ask for both would switch off the watch on `amount` for payments.
  A lacked field of a `not` condition rules nothing out, so the search goes on past it. Otherwise explaining that field would end a flag that `amount` also deserved.
- **A sequence needs an item's field if another object needs it from the same record, or if no other object ever does.** To need it always would make every login ask for `--absent amount`, which hides a rename among payments.
  To need it never [left items short and complete](bugs/a-rename-leaves-some-objects-complete.md).
- **A record that lacks all its keys is a dead letter, and its lacks are noted too.** Otherwise a renamed key would show only in a run.
- **A note remembers a hash of where its value was read from.** `--rename total=amount --absent amount` would otherwise end the flag of records whose `total` was never saved.
- **A note spans the first lack to the last,** so the order of reports changes nothing. It ends at a whole minute, so a stream whose every record lacks a value sends one command a minute to each shard.
  The consumer's memory of what it has noted first spanned its whole session too. That was wrong, since a repair or an expiry may have cut the shard's note meanwhile. It now keeps only the latest unbroken period.
- **An answer's reason has four bits, with one value left, and clients of the last release refuse an unknown one.** So lacks and lag share the reason of a stream's other gaps, and the alert tells them apart.
- **Until an upgrade's switch no shard can keep a note.** A new consumer holds it in memory, and sends it after the switch. To wait would stall the stream, and an ordinary loss couldn't be explained.
  If that consumer is stopped before the switch, the note is lost, so consumers are upgraded last.
- **A new stream is still refused if a flag has no effect on its first events,** as with a mistyped `--rename`. That saves nothing, so it decides no record's fate.

## Files

A file is refused only if rows that lack a needed value have an undeclared column that no row with the value has. Two sets of bits for each column decide that, from every row. The survey used to weigh 8 values of each column in each batch.

**One kind of file got harder to import.** If no row has the value, every undeclared column is ambiguous. Payments with `user_agent` and no `device_id` differ only in a name from payments whose `device_id` is called `fingerprint`.

| If no row has the value | Cost |
| --- | --- |
| Accept the file | One with `amt` for `amount` leaves sums of 0, complete. |
| Refuse it for a similar name or a fitting number, as before | It keeps the guess, and a key under an unrelated name is lost with only a note. |
| Refuse it, and print the whole `--absent` | Chosen. Most exports of one kind of event need that flag once. |

A null part of an ID counts as lacking in a file, though not in a stream. An export writes a null where its source had no column, and
[such rows once counted as one](bugs/a-stream-accepts-an-id-that-lacks-a-part.md). A file in which some rows have both names isn't ambiguous, so its rows with only the new name get no more than a note.

## Lag

A stream that is over a minute behind makes answers incomplete. A read computes that from the time that the shard has reached, so it needs no state, and ends by itself.
A window that ends within 10 minutes before that time is flagged too, since an unread record may hold an event that old.

## Updates

An update is an event only if its ID differs from that of the row before it. That replaces a table of 200,000 recent rows in each consumer. Many records have no row before: unwrapped ones, and PostgreSQL's by default.
To call that a lack would flag each such stream at its first update. So the update is sent, and a shard that has its ID answers for the row before. Once the ID is forgotten the update counts again, as it always did.
If the ID has a column from outside the row, such as a place in the log, a conflict stays a dead letter.

## Cost

Every row is now judged against every object. `BenchmarkRead` in `internal/ingest` gave these millions of events a second, in three alternating runs on 4 cores of a busy machine:

| | 0da54a9e | now |
| --- | --- | --- |
| CSV | 3.15, 2.51, 2.89 | 2.55, 2.97, 2.53 |
| JSON lines | 2.32, 2.10, 3.21 | 1.53, 1.56, 1.78 |
| Nested JSON | 1.70, 1.93, 2.03 | 1.08, 1.31, 1.15 |

Those rows lack values that no `--absent` explains, and a row that lacks none skips the objects. JSON lines first ran at 1.0 to 1.5. Two guesses gained nothing, and were dropped: skipping objects by
a set of their needs, and padding the sets against false sharing. A profile then showed an allocation for each object that a row ruled out.

With that gone, the set of needs was tried again, together with ruling an object out before listing its lacks. On one busy core, JSON lines then took 3.0 to 3.3 s of CPU, against 3.8 to 4.0 before and 2.4 to 2.8 in 0da54a9e.
The change in nested JSON was within the noise. The two parts weren't timed apart.

## Evidence

`TestAnySplitOfATopicGivesTheSameCountsAndFlags` draws a topic, splits it among consumers that are killed or deposed, and compares every count and flag with a plain list of the records.
On 0da54a9e, less the calls that it lacks, it fails all of 200 seeds. Each seed has updates that keep their IDs, so that says little of the other rules. [The tally's file](a-tally-of-dead-letters.md) has those taken out one at a time.
