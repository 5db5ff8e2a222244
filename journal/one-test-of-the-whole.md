# One seeded test of imports, streams, erasures and archives

**Decision.** `TestTheWhole` in `internal/tools/backfill` draws all of them together, on real shards with a real archive and a fake clock. Its operator runs what the status and the refusals print.

## The problem

Over a third of all bugs were in these parts, which the simulator leaves out. Each part had a seeded test, but the bugs lay where two meet. And those tests ended with one repair of all time, which no message prints. So they couldn't notice advice that doesn't work.

## Options

| Option | Why, or why not |
| --- | --- |
| Add them to the simulator | It has one goroutine, and this code blocks. |
| Real nodes and commands on a fake clock | A node's loops wait in the kernel's poller, where no fake clock reaches. |
| A new package, with interfaces for all that a command calls | A review put that at 600 changed and 1,500 new lines. The tests of imports already had the shards, the topic and the list of events. |
| **Give those tests an archive and an operator** | Three decisions had to leave the node's process: the check for a rollback and the comparison before a recovery (now package `witness`), and the copying of jobs. |

A seed spans hours or days, and a shipper wakes twenty times a second. So the cluster keeps its own time, and a shipper runs for a few seconds only when the test draws it. That also gives an archive that lags, by another amount in each shard.
Followers and loads work on all shards at once. Each shard's calls sleep until its own nanosecond of the fake clock, which orders them with no change to that code.

## What shows that it works

Three bugs of the last release were put back, one at a time:

| Bug | How it shows | Seeds |
| --- | --- | --- |
| [A rollback past a recovery is trusted](bugs/a-rollback-past-a-recovery-is-trusted.md) | a complete count is wrong, or the archive no longer matches the cluster | 2 of 12 |
| [A recovery discards what the archive has](bugs/a-recovery-discards-what-the-archive-has.md) | the plan prefers the survivor | 6 of 10 |
| [A backup of a full catalog never restores](bugs/a-backup-of-a-full-catalog-never-restores.md) | the restore fails | the one in 32 that fills the catalog |

The third is close to a case written by hand, since no draw of imports would fill 32 MB.

In 40 seeds of an early version, the operator met 13 codes of gaps. There were 139 sealed switches, 153 restores and promotions, 47 rollbacks, 53 top-ups, 191 loads and 477 killed commands.
A seed takes about 3 s of CPU on an Intel Xeon (family 6, model 207) that was shared with other work. Large objects and full blocklists cost several times that, so each comes in one seed of 32.

## What it found

Each of these is under rules 7, but for the fifth, which the last release has too.

| Bug | Seeds | Cause, and fix |
| --- | --- | --- |
| **A top-up counted events twice, and the answer was complete.** | 1 of 100 | Beside a stream, a fill leaves its recent IDs only with the filled objects, which forget them once the stream has passed. A top-up comes later than that. The shard now keeps the latest such time, and rules out a top-up up to there. The ledger couldn't stand in for that, since it marks a stream's backlog in the same way. |
| The status printed `lately import --only card.seen`, which was refused. | 6 of 40 | A fill knew an entity's own times only as `card`. It takes both now. |
| The status listed a filled object for good, and its command changed nothing. | 2 of 100 | A first sighting can be of any age, so the gap was listed even if no window reached it. Such a sighting now has the code `first_seen`, which is listed while it flags reads. |
| One invalid record in a gap flagged every answer until a repair, even after its correction. | 19 of 100 | [That rule](bugs/a-restores-gap-closes-without-invalid-records.md) is from when an invalid record marked nothing. It now holds only for a record that names no entity. |
| **A checkpoint was refused as malformed,** so its backup or archive couldn't be restored. | 1 of 100 | An entity type on disk was dropped, merged away and added again before a sweep. Its records kept updates whose era was forgotten. Nothing reads those, but the restore checked them. Under rules 7 it checks only those since the last merge. |
| A top-up that the status had offered for an hour was refused after minutes. | 1 of 100 | A gap held the live IDs, and not those of a stream's backlog, which is just what a restore brings. It holds both now, unless the backlog's limit is reached. |

The first fix showed one more, in the engine's own test of followers. A standby that was upgraded before its source ran the upgrade to rules 7 on each checkpoint that it loaded, and then went on under the source's rules. Its state could then differ from the source's.

## False alarms

- Copies differed after a corrected record. The test keeps one copy on disk and one in memory, and a correction rightly goes by the schema's `store`. Beside a stream, both copies now have the same.
- A table that was added later lacked an event that was stamped ahead. A snapshot must have that change, and the test's were made up freely.
- A repair that cuts an open bucket prints a second one, and the status goes on printing the first. The operator must follow the command's own advice.
- The status prints a top-up even if an overlapping gap needs a repair. The top-up then refuses before it reads a file, and prints that repair.

## Not drawn

The commands' own steps in `cmd/lately`, the catalog's recovery, leases, tokens, pruning, an archive with several timelines, declared streams, clocks that go back, and upgrades. So the tests of real processes for those three bugs stay.
