# A fill that ends, late in a busy day

**Decision.** After a change of the schema, a shard keeps a Bloom filter of the IDs that arrive late for the times before that change. A fill asks only about the rows that the filter may have. It sends its updates entity by entity.

## The problem

As the bad day's last trouble, a fill from 1.8 GiB of CSV had compared 12 to 26% after 200 s. As the first it took 35 to 45 s, and 4% of the checks were bad meanwhile.

A fill must show that its files have every event that the new object has missed. A shard sums up its last ten minutes at each change of the schema, and the files must match that sum. But they may also have events that came late,
after the change, which the sum lacks. So the fill asked about every row of those ten minutes, 256 at a time and each after the last.
Only the events that were under way during the change are really in doubt.

| option | why, or why not |
| --- | --- |
| Ask in larger batches, or several at once | The nodes would still look up millions of IDs. |
| Ask only about rows near the change | An event may be five minutes late, and ten in a stream, so that is a guess. |
| List the late IDs | A stream that is behind makes the list as long as its backlog. |
| **Keep a filter of them** | Its size is bounded. A false match costs a question, and a full filter costs as many as before. |

A check waits for a chunk that has changed its entity. In order of time, every chunk had each busy entity. So a fill now sorts by entity, which also lets a shard fetch each record once.
The two changes of the schema around a fill are [a problem of their own](overlapping-schemas.md).

## What it gained

Each row is one run of `lately bench --scenario bad-day --trouble new-feature`. The first four had three nodes of two cores and 15,000 checks a second, on an Intel Xeon of family 6, model 207 that other work shared.
The last two had the full six nodes and 21,200 checks a second, on a Zen 3. Other gains of the same hours are included.

| | files | the fill took | to read, compare and send | good checks | good before the trouble |
| --- | --- | --- | --- | --- | --- |
| 5242fe46 | 213 MiB | 25 s | 5, 3 and 17 s | 97.5% | 99.3% |
| with the filter, by entity | 202 MiB | 15 s | | 99.1% | |
| and overlapping schemas | 193 MiB | 17 s, under a profiler | 5, 3 and 9 s | 99.5% | 99.8% |
| and loops with cores of their own, and rarer collections | 139 MiB | 8 s | 2, 1 and 5 s | 99.90% | 99.97% |
| full size, [before](the-bad-day.md#what-is-wrong-with-the-yardstick), after 150 s of load | 916 MiB | 65 s | 16, 32 and 17 s | | |
| full size, as the third row, after 200 s of load | 1.0 GiB | 55 s | 13, 12 and 30 s | 99.0% | 99.8% |

The filter and the order weren't timed apart. A test counts the IDs that a fill asks about.

## What is left

- **A whole day's fill takes longer than we expected.** In proportion, 1.8 GiB would take about 100 s. As the last trouble of [two whole days](the-bad-day.md#where-the-bad-checks-go), its row took 158 and 163 s, and had 11,000 and 9,700 bad checks.
- **The fill still costs checks:** about 140 beyond the usual in the fourth row. In the last it was 11,500, which is more than a whole day may have. At half size, a trace had put most of them beside collections, two loops on one core,
  and waits for a chunk's lock. The first two have been mended since.
- **Reading and comparing are bound by the command's CPU.** It had about 1.5 cores beside the load. Its profile is flat: reading takes about half, and comparing under a quarter.
- **Sending is bound by the nodes' pace for bulk work.** A filled update costs each copy about 1 µs, so the nodes had room for more. Sending became slower at full size, and we don't know which change did that.
- **A fill sends only the rows that its objects take, but the files must have all of the entity type's events.** The ledger has no count by event type, so nothing else shows that they are whole.
  An older counter with the same `where` could show it, but that needs a scan of each shard, on disk too.
- I didn't leave out the updates that another one makes pointless, as a smaller amount is for a maximum. That would speed up this benchmark's object, and few others.
