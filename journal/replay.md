# Training data from the engine that serves

**Decision.** `lately replay` encodes events as a client would, sorts the updates and queries by shard and arrival on disk,
runs the real engine over one shard at a time, and sorts the answers back into rows. The figures are in
[the manual](../docs/interfaces-speed.md#files-and-topics), and [below](#beside-duckdb).

## The problem

A model must be trained on what the live check would have said. A second definition of the features drifts from the
first: a careful copy of one counter in SQL differed from the served value in 61% of rows when a fifth of the events were
late. The aims were no differing row, 2 million events a second on 8 cores, twice DuckDB's speed, and input larger than
memory. The first and the last are met. The speed is missed by 13% in the best run and by half in the worst, and DuckDB is beaten twice over only when the check
has a list.

## Options

Only the last was built; the others were reasoned about.

| option | why not |
| --- | --- |
| A special-purpose evaluator: sort by key and slide a window | Surely the fastest, and exactly the second definition that must not exist. Lateness, duplicates, `max_members` and the rounding of float sums would all be written twice. |
| A local cluster with a fake clock | It pays for a log, sockets and replication, to get the same answers from the same engine. |
| One sort by time, and all shards live in memory | One sort fewer, but memory is that of a whole copy of the cluster's state, and one goroutine must merge and deal out every event. |
| **Sort by shard, replay a shard at a time, sort the answers by row** | Two sorts, but they are one piece of code. No stage has a serial merge. |

The engine made this easy: it has no clock, and an entry's stamp is its "now". Each update is an entry of its own, stamped
with its event's arrival. Ten times the events and accounts took 9.2 times as long, and 12% more memory.

Rows come out in the input's order and not in that of time. A row's group is then known while the file is read, so the
second sort needs no sampling, and the output lines up with its source.

A rejected event keeps its row, without values and with a status. Dropping it would hide how many checks fail live.

## Streams and imports

With `--arrival`, replay applied the live rule to everything: after a consumer's six-minute outage the cluster had served 1 and the replay gave 0, and
with `--on` nothing said that events had been dropped. A flag for each path (live, stream, import) would not have covered a history that mixes them.
The three differ only in the time by which lateness is judged: the arrival, the Kafka timestamp, or the event's own. So `--sent` names that column. Such
an event goes to the engine as an import, and a set of the shard's saved events stands in for the importer's comparison with the ledger.

## The test against a live cluster

The hard part is the clock. Each shard reads its own, so one check has up to three moments a fraction of a millisecond
apart, and a bucket's edge can fall between them. Leaving such rows out would have excused real errors too. Instead the
test asks again, without saving, until all the windows fit the moment that the reply gives, and takes that as the arrival.
Nothing else writes meanwhile, so the answer is as good as the first. Buckets are 100 ms, so windows move on many times.

The test stays minutes away from the limits of lateness, since only a shard knows an entry's stamp. A table test covers the
limit of lateness to the millisecond.

That test covers checks that save first. A run by hand through the Python client compared 1,500 checks in each of the three ways to save,
with `exclude_event` and sets past their `max_members`, and no row differed.

The benchmark is a second, independent check: DuckDB's window functions gave the same 7.5 million rows.

## Beside DuckDB

These figures are of an earlier build, and were in the manual until version 7.

    taskset -c 0-7 python benchmarks/replay/compare.py --events 5000000 --dir /var/tmp/replay

This replays the twelve values of [examples/checkout.yaml](../examples/checkout.yaml) over a day of Tallowmere's events, from
Parquet to Parquet. Payments are 15% of the events, and get a row. DuckDB 1.5.1 computes the same values with window
functions, in at most 12 GB of memory. The script then compares the two outputs, and no row differed.

| On 8 cores | Replay | Its CPU | Its memory | DuckDB | Its CPU | Its memory |
| --- | --- | --- | --- | --- | --- | --- |
| 5 million events, median of three runs | 4.4 s: 1.14 million events/s | 28 s | 453 MiB | 14.1 s | 91 s | 4.7 GiB |
| The same without the list of 50 actions (`--no-sequence`) | 3.1 s: 1.60 million events/s | 19 s | 457 MiB | 3.7 s | 23 s | 2.4 GiB |
| 50 million events of ten times the accounts, one run of replay alone | 44.5 s: 1.12 million events/s | 260 s | 555 MiB | | | |

The cores were 8 of a 32-core AMD EPYC virtual machine that other work shared, so go by the CPU times and the ratios. At other
moments the first row took from 2.9 s, with 20 s of CPU, to 5.7 s, and about a third of DuckDB's time whenever both ran. No run reached the aim of
2 million events a second. Replay is over twice as fast as DuckDB only when the check has a list.

## Where the time goes

Reading and splitting take about 35% of the CPU, the second stage 43%, and writing 22%. The profile is flat: apart from copying
memory, no function has 4%.

A node applies groups of 64 updates. Here every query ends a group, and every update has its own stamp. Letting queries wait for the group's
end would be wrong, since the shard's clock would have passed them. Writing is mostly the list of 50 items.

| tried | result |
| --- | --- |
| Binding each event once, 256 shards for 512, and no page statistics inside lists | kept; with the next line, CPU went from 45 to 36 s |
| Each batch makes its own encoder | kept. Splitting took 13 s of CPU on 8 cores and 7.7 s on one. I suspected buffers that shared cache lines; 41 s became 36 s, which is near the noise |
| Sort buffers of 2, 4, 8 and 16 MiB a core | no difference in time that the noise let me see; 414, 502, 492 and 672 MiB of memory, in runs that also varied the next line. 8 is kept, for longer runs |
| zstd, dictionaries, smaller pages | files of 150, 178 and 244 MiB against 227, none of them faster. Snappy and plain values are kept |
| Encoding Parquet pages by hand, where the library took values one by one | kept. With a list, the library's writer was a third of a replay |
| One reading worker for each core, where each batch had taken one from a pool, and chunks of 512 Parquet rows for 4,096 | kept. Up to 32 workers' rows had overflowed the cache, and faulted in anew after collections. With the next line, CPU fell from 23.2 to 20.7 s, as medians of four runs in turn |
| Parsing each item of a list once, and not twice | kept; decoding items went from 10.4% of the profile to 9.2% |
| `GOGC` of 300 and 800; reading twice as far ahead; chunks of 256 rows | no gain that the noise let me see |

All of this was timed on a busy machine, where one binary varied by a factor of two from run to run. Only the comparison
with DuckDB, which alternates the two, is fair to within about a tenth.
