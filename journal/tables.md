# Tables

**Decision.** A table is a sequence that keeps one item, the newest version of an entity's row. Single rows are ordinary events. A load that replaces the table raises the time before which versions don't count.
[The manual](../docs/tables.md) has its use.

## The problem

We tried Lately as a fraud team would, from the manual alone. It could replace their counters, but not join a profile, a nightly score or a blocklist to a check. The nearest thing was a sequence with `limit: 1`, fed by imports, and that failed in five ways:

- Once it was added, every check was untrusted for its whole `keep`, of ten years.
- The second night's file, with 5% of its rows changed, was refused as a changed import. The advice was to repair 13 months.
- A row could not be deleted, and `over` could not read it.
- A day's repair was refused without that day's old rows.
- In a replay, a blocklist made all 300,000 rows incomplete.

All five come from treating a row as an event that must count exactly once. A row is a version: saving it twice does no harm, and only the newest matters.

## The design

**A table is a sequence that retains one item, and a load is the only new thing.** Single rows are ordinary events, which `where` chooses and `delete` turns into deletions. So the Go, Python and Java clients, the gateway, the
consumer and the pending tail needed no code, and snapshots, data files, erasure and the archive treat a table as any sequence. A load adds one command, which begins or ends it, and one mode of import batch.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a row get in? | Ordinary events. | A `PUT` and a `DELETE` call need their own retries, streams, replay and three clients. |
| What if there is no `where`? | The table takes no events. | Taking all, as other objects do, lets every payment overwrite the profile with an empty row. |
| Which of two versions in one millisecond wins? | The one that is later in the log, except that a load never beats an event. | Comparing their bytes doesn't depend on order. But a database's insert and update in one transaction have one time, and would then be wrong half of the time. |
| What time does a loaded row have? | `--as-of`, which a table that takes events requires. | The present, or the file's time, is after the export began, and would undo the changes in between. |
| How does `--replace` remove keys? | It raises one time in each shard, before which versions don't count. | A walk of the shard takes time under its lock, or steps and a cursor. The time also keeps late events out, and frees deletions. |
| How is a snapshot corrected? | Each loaded row has its load's number, in one more byte. The same `--as-of` again then replaces the first try. | Adding a millisecond would undo an event of that millisecond. |
| Is a load atomic? | No. Rows count as they come. | Staging doubles the table's memory, and the shards still commit at different moments. A write would also depend on which loads had ended, and a deferred write on disk is replayed later. |
| What does an unfinished load flag? | In the first load, the keys that it hasn't reached. In a later one, the same, but only once the command has given up, or after 5 seconds without a command. | Always flagging sends every check to its fallback each night. Never flagging lets half a load pass for a whole one. The silence is [only for a command that was killed](bugs/a-killed-load-is-unflagged-for-a-minute.md). Until then a load is a write that nobody has acknowledged, so either snapshot's row is right. |
| What does a gap flag? | The keys whose version, and the last replacement, are older than its end. | Ignoring gaps trusts a blocklist that has lost a block. |
| What does a repair do? | It applies its row events, and removes nothing. | Removing the period's version would need the one before it, which is gone. Ignoring the events would close a gap without the rows. |

The ledger doesn't know loaded rows, so no import or repair can be refused for them. The catalog keeps its notes of imports for the longest `keep`, and leaves tables out of that, or it would keep them for 20 years.

## Measurements

These are from an Intel Xeon, family 6 model 207, whose other cores had other work. [Performance](../docs/interfaces-speed.md#tables) has the load's speed and a row's cost.

**The main job.** The commits before and after ran alternately on four cores. These are medians, with their ranges, in ns:

| | before | after | runs |
| --- | --- | --- | --- |
| Applying an update | 508 (445 to 560) | 508 (435 to 571) | 8 |
| Answering a check | 3,894 (3,349 to 4,330) | 3,822 (3,204 to 4,361) | 8 |
| Encoding an event of the workload | 1,240 (1,125 to 1,438) | 1,234 (1,112 to 1,518) | 8 |
| Encoding one payment | 1,281 (968 to 1,579) | 1,303 (1,094 to 1,666) | 20 |

That noise can't show 1%. A schema without tables pays one more branch for each question, each item that is written and each object that is encoded. The first draft also kept the loads in the shard's own struct, which pushed three busy fields out of the prefetched
bytes. A test of the layout caught that. They are now in the table's history, where a change of the schema carries or drops them with no code.

**Loading.** The first draft loaded 5 million rows over an existing table at 0.84 to 0.94 million a second, with the command and three nodes on six cores. It added each row to its run and then dropped the old one, which moved the record twice, and it sorted the keys' hashes to find repeats.
Writing the row in place and a hash table together gave 1.07 to 1.19 million. We didn't measure them apart. Before that, reading took 2.5 of the 5.8 s, and 2.7 µs of CPU a row, and the three copies about 4 µs together.
A first load stays under the aim of a million a second. In its profile, placing keys in the growing index takes 6% of the cores, and finding new ones 2%. The cores are also idle for 5%, against under 2% in a later load. The load's first command could tell each shard how many keys will come. The two stages can't overlap, since a bad row must change nothing. The largest single cost is the reader of files, a fifth of all CPU time, which also looks for change records and renamed columns.

## What went wrong

- The judge of racing callers first failed about 30 answers in a run. It owed a retry its own event, once the first try had been acknowledged, although that check excludes its event. With that one version left out, none fails.
- On crowded cores, the same test then failed 4 of 20 runs, always in its last questions, which bring no event. It owed them rows that were only `pending`, and so did the manual's first draft. Only a check that saves counts those. The test now saves one more event for each card first, and still owes every row.
- An export of a blocklist may still have its deleted rows, with a column that says so. The first draft ignored that column, and loaded them as blocks. Such a row is now bad.

## Left open

- A line of totals at the end of a file is a row like any other, since any text can be a key.
- A file that has lost a few whole lines is [refused](bugs/a-cut-snapshot-removed-rows.md) only if its number of rows is stated.
- A [tombstone](bugs/deletions-left-stale-rows.md) deletes a row only in a topic whose times and IDs lie outside the values, and a compacted topic is still refused.
- A snapshot whose `--as-of` is later than an erasure brings the key back, as a later event does.

## An independent try

A second tester, who had not written the code, used tables from the command line, HTTP, Python and Java, and then read the code. That found [an old snapshot that completed a new table](bugs/an-old-snapshot-completed-a-new-table.md),
[a changed `seen`](bugs/adding-a-table-changed-seen.md), [skipped change records](bugs/skipped-changes-left-stale-rows.md) and [loads that a change of the schema broke](bugs/a-schema-change-broke-a-load.md).
Of 94 ways of saving two small snapshots, only a line of totals was misread with no message.

In one run, with three nodes and the command on 11 quiet cores of the same Xeon, 2 million rows of four fields took 2.2 s as a first load, and 1.7 s as CSV or 1.6 s as JSON after that. Three rows took 0.06 s.
Reading alone took 1.1 s, and 4 µs of CPU a row. No function had 4% of the first load's profile: the largest was placing keys in the index. So the next gain is a reader for snapshots that skips the events' checks, and no one change.
