# Importing a file twice, after it has changed

**Decision.** This design has been replaced by [the ledger](history-ledger.md), in which each shard records what it has
taken. Notes in the catalog knew only of files, so an event that had come live could count twice. The section on CSV still
holds.

## The problem

A shard remembers an event's ID for 10 minutes, and an import's chunk (job and number) for good. That is enough for
"killed and run again" if the job's name and the chunks follow from the file. But the importer itself asks for
something harder. It prints "line 9: bad amount", so the user corrects line 9 and imports the file again, perhaps the
next day. Every other row must not count again, and line 9 must.

## Options

Only the last was built; the others were reasoned about.

| option | corrected or appended file | why not |
| --- | --- | --- |
| Job = hash of the file's bytes | a new job, so everything counts twice | wrong answers, silently, and only after 10 minutes: no quick test would show it |
| Content-defined chunks, numbered by their hash | only the changed chunk counts twice | my first plan. It still doubles thousands of rows for each correction |
| Chunks by line number, and a digest that the shard compares | the changed chunk is refused | the corrected row is never loaded; deleting a line shifts every later chunk; the job needs a name that survives edits |
| Remember imported IDs for good | exact | at least 10 bytes for each of an event's 2.3 updates: over 2,000 bytes an account after 100 events, twice the state itself |
| A ledger of row hashes on the importer's disk | exact on that machine | hidden state of 16 bytes an event, which a container loses just when a job is run again |
| **A note in the catalog that describes the job's rows as runs** | exact for corrections, deletions of bad rows, and appends; other edits are noticed | two passes over the file |

A run is (hash of its first row, number of rows, digest). The point is that a run ends wherever a row was left out,
so the edits that we ask for fall between runs and disturb none. A later import looks each run's first row up in its
own index, checks the digest, and knows which rows belong to which job. An unfinished job gets its rows back in the
same order, so its chunks come out as before. What is left is a new job.

The note must be in the catalog before the first chunk leaves, hence the first pass. That pass paid for itself in
other ways:

- Bad rows are reported, and an unclear overlap refused, before anything is sent.
- Rows are hashed after parsing, so saving the file with other line ends, or as JSON Lines, changes nothing.
- It closes a hole in every one-pass option: 1% of real events are in the file twice, and a kill
  between the two copies, with a rerun an hour later, counts both. The index drops the second copy.

A row's identity is its ID, its time and one key. The ID alone would take two files that both number their rows from 1
for the same file. All its fields would make a file look new once the schema declares another of its columns, which
is exactly what happens before `--only`.

## A piece of an old file

Runs can't see a piece of an old file that holds no run's first row: `sed -n 1000,1010p` of a large file counted again
once its IDs had expired. At first that was only documented. The mistake was the direction of the proof: a file was
taken unless the note showed an overlap. Now a row is sent only if the note shows that the job did *not* take it.

| option | verdict |
| --- | --- |
| More runs | Narrows the hole and never closes it: a piece can be one row. |
| A Bloom filter of the rows | Never misses, but needs 1 to 2 bytes a row in a catalog of 32 MiB. And among 10 million new rows, 100,000 false hits hide any true ones. |
| Ask the entities whether they show a trace of the row | A missing trace proves a row new. But a hot account's sequence has moved on, and its counters have something in every bucket, so most large files would keep a doubtful row, after a check for each. |
| **The job's period, and its 256 oldest and newest rows by name** | No row can slip through. The price is a refusal of honest files that cover the same period, until the operator says `--disjoint`. |

The first three were only reasoned about. The listed rows are what makes the period bearable: exports that are cut by
time, or by `split`, share the second in which they meet, and a plain range would refuse every one of them. They also
turn the commonest real overlap, `>=` on both sides of a boundary, from a silent double into a correct count. A test
imports 320 random selections of rows, some cut off, and finds no row counted twice or left out. The index grew by
8 bytes a row, and a note from 3.4 to 9 KB.

## What it costs

On two cores of a shared AMD EPYC virtual machine; other work made runs differ by up to a factor of two.
`go test -run '^$' -bench . ./internal/tools/importer` times both passes without a cluster.

| | |
| --- | --- |
| both passes, CSV | 1.8-2.2 million events/s |
| both passes, JSON Lines | 1.0-1.25 million events/s |
| a real import of 4 million Tallowmere events as JSON Lines, on a busy machine | 4.5 µs of CPU an event in the importer, a quarter of it the second parse; 9.7 µs in the three nodes together |

So the nodes set the pace, and spooling parsed rows to disk to save the second parse would gain little. I didn't build it.

| the index of 6 and 10 million rows | ns a row | bytes a row |
| --- | --- | --- |
| a Go map, which keeps no order | 282-310 | 25-30 |
| **open addressing over a list** | 182-254 | 20-23 |
| the same, first loading a block's slots so that the misses overlap | 167-267 | 20-23 |

I expected the early loads to halve the time, as they do in the engine. They made no difference that I could measure,
and went out again. [Later](import-speed.md) they came back, together with an index that is sized once.

## Not encoding/csv

A stray opening quote makes `encoding/csv` read on to the next quote. In a test file, it lost all 1,000 good rows
after one. Our splitter takes a row across lines only if it closes properly and has the header's number of cells;
otherwise just the first line is bad. It is also faster, since cells alias the block: 73-94 ns a row against 230-287.
A fuzz test checks that it reads whatever `encoding/csv` writes.

Files as people save them mostly differ harmlessly, but three forms convert without complaint into the wrong value:
`12.000` (twelve, or twelve thousand), a card number rounded to `4.11111E+15`, and `1,299` without quotes in a row whose
last cell is empty. All three are bad rows.
