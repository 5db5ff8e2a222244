# Reading files without guessing

**Decision.** Every format puts a record's values into the same slots, and one builder makes the event. What can be read in
one way is read. What could mean two things is refused, with the flag that settles it. [docs/files.md](../docs/files.md) has
the rules.

## The problem

Of 18 real exports, ten had to be rewritten before they loaded, and all six JSON sources were refused. Worse were those that
loaded with exit status 0 and gave wrong answers: pandas' `4021.0` became a key of its own, R's `NA` became a merchant, and
`merchantId` was dropped. The cause was that CSV and JSON had separate readers, and only the first had any options or guards.

## A field under another name

The hardest choice. A forgotten `--rename amt=amount` makes every sum zero, and a note scrolls by unread.

| option | verdict |
| --- | --- |
| A note, as before | The answers are wrong, silently. |
| Refuse whenever a used field has no column and some column is ignored | That describes nearly every export: logins have an IP address and no amount. It breaks imports that work today, and teaches people to pass the overriding flag without reading. Of the sample files, it would have refused several that were read rightly. |
| Take a nested name, such as `properties.amount`, by itself | `refund.amount` and `before.amount` look the same. |
| **Refuse if an ignored column looks like the field, by name or by values, in a row that an object would have used** | Kept. |

It is a heuristic, but it only ever refuses, and never chooses a column. It misses a string under an unrelated name, such as
`terminal` for `merchant_id`; `require` in the schema closes that. It wrongly suspects any ignored number when a summed field
is absent, and that costs one `--absent`. My first test for a number took the ID `e1` for one, as an exponent without a
mantissa, and advised renaming the ID to the amount.

The consumer at first had no such test, since a stream has no end at which to judge it. It now judges the first 10,000 records of each
connection, before it saves them. That stops only a stream that has taken fewer, so a restart doesn't get past the refusal, and a wrong
suspicion can't halt a stream on which rules already rely. Making each such record a dead letter would have had that fault.

Partitioned exports leave a column out of their files, and put it in a folder's name. Without `type`, such files loaded with a note and
counted for nothing, and no single `--set` could replay two types together. So the folder's value is now read. A column's comes first.

A rename is exclusive, in JSON too. Falling back to the plain name where the renamed one is missing would be convenient for
mixed files, but an envelope's `type` would then stand in for its payload's.

## A flag that had no effect

`--flatten payload` on JSON inside a string, or on a Parquet map, opened nothing, and the import saved events without their amounts.
`--time-zone` beside Debezium's microseconds was dropped without a word. Both are one fault: the user stated something about the data that
never proved true. So each setting now records whether it applied, over all the files of a command.

| option | verdict |
| --- | --- |
| Refuse every unused setting | A daily job with `--null-values NA` would fail on a day without gaps. Two existing tests also gave a zone beside times with offsets, which is harmless. |
| Apply `--time-zone` to Unix times | It would silently move the events of everyone who gives the flag out of habit. |
| Read Parquet maps and JSON in CSV cells | A table's columns are resolved once, from its header, and these differ by row. The refusal names the column, and an export as JSON is read. |
| **Refuse where an answer can be wrong, and otherwise write a note** | Kept. `local-microseconds` names the other meaning, as Avro does. |

A Delta table is refused for the same reason as other ambiguous data. Following its log would also need checkpoints and deletion vectors,
and a reader that missed one would count deleted rows again.

## Values that may be what they look like

`NA` is Namibia, and `2.0` is a version. So neither is converted, unless the file or the schema says more. A guess from
R's quoting [lost values](bugs/nulls-and-keys-are-confused.md), and was deleted. A field that is named `..._id` never holds `4021.0` on purpose. JSON strings get only a
note, since history must agree with what the same record does live. Parquet has a real null, but `astype(str)` makes `nan` and `4021.0` there
too, so its keys and members get the same checks, except for `NA`.

Unix seconds could be told from milliseconds by their size. They need a flag all the same, since a count of something else
can fall in that range too: `202612011000` used to load as a day in 1976.

Spark's `\"` was at first decided row by row, as a second try. That [left escapes in keys](bugs/escapes-stay-in-keys.md), so it needs its flag.

## IDs for files that have none

| an ID from | fails when |
| --- | --- |
| the line number | a row is inserted or deleted, or two files are imported |
| a hash of the row | a value is corrected, so the event counts twice; or two payments are really equal, so one is lost |
| **a hash of the time and key, and a count of the rows that share them** | rows with one time and key are reordered, or split between commands |

The count at first began anew in each file, which lost one of two equal payments that Spark had put in different parts. It now runs through
a command's files. Nothing can tell such parts from exports that overlap, since the two parts were equal byte for byte, so a note counts those rows.

The hash takes a local time as it is written, so correcting `--time-zone` keeps the IDs. The count is the one step that must
run in the file's order. It holds 8 cores to about 2.2 million rows a second.

## Speed

    go test ./internal/ingest -run '^$' -bench Read -cpu 1

Millions of rows a second on one core, as the median of eight short runs in turn. The machine was busy, and runs differed by
up to a factor of two.

| | CSV | JSON Lines |
| --- | --- | --- |
| before the mapping | 1.9 | 1.7 |
| the mapping as first written, in an earlier series where the row above was 2.1 and 1.7 | 1.3 | 1.1 |
| each value converted once, and plain strings spared the guards | 1.5 | 1.2 |

So reading alone is about a quarter slower than it was. It now also looks for near misses and returns the bound row, which
its callers used to do afterwards, and [the whole import](import-speed.md) takes no more CPU. I guessed that the larger rows had outgrown
the cache, but blocks of a quarter the size changed nothing.

Parquet is read through parquet-go. Its pages are unpacked a column to a goroutine, and their values are converted on the
core that makes the events. Files from pandas, pyarrow (with Spark's 96-bit timestamps too) and DuckDB were tried by hand.

parquet-go rejects two kinds of valid page: fastparquet's, which end with eight bytes of padding, and parquet-mr's empty page of nulls. It also
unpacks whatever size a page claims, so a file of 17 KB with one value of 500 MiB ran the importer out of memory. It has no hook for a
page, and its headers can't be built from outside. A codec of our own would have missed uncompressed files, and decoding pages ourselves would have
lost its checks. So a filter rewrites the page stream before the library reads it. A fixed limit on a page's size would have refused
fastparquet's files, which have a whole column in one page. The limit is on the bytes beyond what the page's count of values allows.

## Memory

The manual said that an import needs memory for one shard. Peak resident sizes were these, for 5 million CSV rows of the example schema, with 192 shards, on 32 cores:

| | MiB |
| --- | --- |
| at first, in three runs | 1,254 to 1,480 |
| reading on 8 cores, a budget that counts each update's slices and tables as well as its bytes, and garbage held to 30% | 557 |
| **without the pools of buffers**, in three runs | 364 to 435 |

The pools were the surprise. `sync.Pool` keeps a buffer for each core, each as large as the largest shard that it had served, and no budget saw them.
The price is the importer's CPU: 48 and 50 s against 36 and 37 s, in alternate runs. The machine was too busy to compare elapsed times, which were
14 and 16 s before, and 18 and 15 s after.

## Keys to erase

A list of keys had a reader of its own, which took `4021.0` or a key in the wrong encoding as it stood: the erasure reached
nothing, and succeeded. Undoing such changes, as for events, was no cure, since a wrong guess would erase another entity
for good. So the list is refused on the same evidence, and `--verbatim` settles it. Spaces around a key are the exception,
because typed lists are full of them. They are dropped once a lookup has shown that no entity has the key with its spaces.
