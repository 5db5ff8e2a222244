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

## Values that may be what they look like

`NA` is Namibia, and `2.0` is a version. So neither is converted, unless the file or the schema says more. R quotes all
text, so there a bare `NA` is missing. A field that is named `..._id` never holds `4021.0` on purpose. JSON strings get none of
this, since history must agree with what the same record does live.

Unix seconds could be told from milliseconds by their size. They need a flag all the same, since a count of something else
can fall in that range too: `202612011000` used to load as a day in 1976.

Spark's `\"` is decided row by row, as a second try. Deciding from the top of the file would let one damaged row change how
all the others are read. The price is that `\\` in a row without `\"` stays two backslashes unless the flag is given.

## IDs for files that have none

| an ID from | fails when |
| --- | --- |
| the line number | a row is inserted or deleted, or two files are imported |
| a hash of the row | a value is corrected, so the event counts twice; or two payments are really equal, so one is lost |
| **a hash of the time and key, and a count of the rows that share them** | rows with one time and key are reordered, or split between files |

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

## Keys to erase

A list of keys had a reader of its own, which took `4021.0` or a key in the wrong encoding as it stood: the erasure reached
nothing, and succeeded. Undoing such changes, as for events, was no cure, since a wrong guess would erase another entity
for good. So the list is refused on the same evidence, and `--verbatim` settles it.
