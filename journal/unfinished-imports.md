# Shards track unfinished imports

An import used to record its plan in the catalog, and no progress. Two bugs came of that. [A half-done import gave complete answers](bugs/a-half-done-import-gives-complete-answers.md), and
[a killed import couldn't be resumed](bugs/an-import-among-sparse-events-cannot-resume.md) where its rows shared a span of the ledger with other events.

## The design

Each shard has one record for each unfinished import, named by a hash of the files' IDs and times.

1. Before any row is sent, the importer gives every shard the entities, the objects and the period that it will load there. Those answers are incomplete from then on.
2. It then gives the shard its verdicts, as runs of new and held updates in order of time, in at most 16 KiB. Shards whose verdicts rest on IDs get them before any shard gets a row, since a rerun may come after those IDs are forgotten.
3. Each chunk carries its position in that order, so the shard's progress changes in the same entry as its events.
4. The importer removes the records once its note is done. A repair of their period does so too.

A rerun compares as before, and uses the record only for the updates that are left undecided. An update from another sender inside the period outdates the verdicts of *new*. All paths enter updates in the ledger through one function, so one check covers them.
A repair, a restore or a recovery drops the progress altogether, and keeps the flag.

## The options

None was timed. They were judged by the cases that they leave.

| Option | What it leaves |
| --- | --- |
| Keep the IDs of rows in shared spans, despite `--unique-ids` | any rerun after `remember_ids` |
| Hold all IDs while an import is unfinished | memory without a bound |
| Send the rows of shared spans first, and note that in the catalog | a kill during those, which may be the whole file |
| Note each span's earlier tally, and subtract it | merged spans, and which of the unsent rows were the live ones |
| A position for each shard, with no verdicts | the unsent rows of shared spans |
| Flag with a loss, as a repair does | flags on objects that the import doesn't touch, such as payments' counts during a daily import of disputes |
| Flag the objects of all entities | built first, and the benchmark's import of 500 events of other cards then failed 14 checks |
| Flag each entity, however many | memory without a bound; so a shard lists 4,096, and past that flags all |

The verdicts don't go in the catalog, whose notes have a few kilobytes for all shards. A recovery would also take a shard back and leave them.

## Other files can finish an import

The record's name covers all the files' updates. So a tester's rerun after an entity type was dropped, or with one command for each file, loaded every row and left the flag.
A name for each type would have mended only the first.

Now the record has, for each type, the count and the checksum of the updates that the shard lacked. The shard adds up what any import brings to those entities and that period, and stops flagging a type once the two are equal.
A set with `first_seen` stays flagged until the end if it needs backdating, which comes after the rows. [A list of the awaited updates](bugs/an-interrupted-imports-flag-stays.md) keeps further rows out of the sums.
`TestARerunAfterATypeWasDroppedEndsItsFlag` and `TestAHalfDoneImportFlagsJustTheObjectsAndThePeriodThatItLoads` show both cases. Each imported update costs one more hash, which was not timed.

## The entry that begins an import made a shard forget IDs

The test of the second release's sample then failed in 20 of 20 runs. A stream's command had moved the clock by which IDs age, but a shard expired them only at its next entry. The import compared its
files with those IDs, the entry that began it expired them, and the second comparison refused the rest.

| try | result |
| --- | --- |
| The import logs an empty step before it compares | It worked, but a refused import then no longer left the shards untouched, and many tests said so. |
| Expire IDs at the switch of the rules | A wrong guess at the cause, which also broke the restore of a first release's backup. |
| **Under rules 6, a shard expires IDs after each control command** | Chosen. |

IDs can still expire between the two comparisons, as they always could. The refusal then names a repair.
