# Checking the seventh release against the earlier ones

**Result.** A tester who wrote none of this release upgraded to it from the real `a680ff8b` under load, opened what all six releases' programs had written, and ran the reproductions of earlier bugs.
No event was lost or doubled, no old answer changed, and no fixed bug was back, though three reproductions show stated limits. Of the six targets of [the tail](the-tail.md) and [the outbox](one-outbox.md), two are met, one in part, and three are missed.

The loads and the reproductions aren't in this repository. They ran on an Intel Xeon (family 6, model 207) that was busy with other work, so their times say little. The program was `58aef5b7`, unless a section says otherwise.

## A rolling upgrade

A program that is built on `a680ff8b`'s Go client saves events, reads, and sends checks that save after, a third of them on one card. That release's Python client does the same through that release's gateway, apart from the reads.
One node is upgraded and rolled back, and then all are upgraded in turn. After the switch the old command adds an object, the new clients join the old ones, and a node is killed.

A complete answer must count every acknowledged event and no unsent one. Without a flag, a check must also count every earlier `pending` event. In the end each card must have exactly its events.

| nodes | events | checks and reads | that failed | flagged | wrong |
| --- | --- | --- | --- | --- | --- |
| 3 | 86,459 | 109,882 | 0 | 8 | 0 |
| 5 | 93,236 | 118,854 | 0 | 5 | 0 |

The Go checks had a timeout of 200 ms, and Python's 2 s. Every sender lived, so this says nothing about events that only a tail has. We didn't try this judge on a broken build, and ran no Java client.

A harsher load had TLS, two old gateways, and nodes that went back and forth between the releases for two minutes. Meanwhile nodes were cut off, stopped, paused, wiped, added and removed, beside backups, erasures and changes of the schema and of tokens.
All 43,087 complete answers were right, and so were the final counts of 64,826 events, and four restores. Two of those backups had run during an erasure, and their restores [waited for its repeat](bugs/a-restored-backup-serves-erased-keys.md).

## Old data

Each release's own program imported 70,000 rows, erased four cards, dropped and added an object, saved about 5,000 live events, and took a backup. Its nodes were then killed.
The same 1,140 questions about counters, sums, sets, sequences and sightings got the same values from this release in each of 22 cases:

| from | releases |
| --- | --- |
| the data directories; the old backup; a new backup after the switch | all six |
| the old archive; that archive, continued after the switch | `de77b3aa` and `a680ff8b`, since no earlier one has an archive |

From the directories, no answer became complete that had been flagged. Two of the first release's became flagged, and we didn't trace why. After each restore the live events were sent again, and counted once.

## Reproductions of earlier bugs

Each starts real processes, and ran once. Those of older releases' bugs ran on `7df92d39`. Those of overloads need quiet cores, and were left out.

| bugs of | pass unchanged | pass with a change | stop at a right refusal | can't run | a limit shows |
| --- | --- | --- | --- | --- | --- |
| `a680ff8b` | 26 | 2 | | | |
| `de77b3aa` | 122 | 12 | 2 | | 3 |
| `0da54a9e` and `18b4357` | 172 | 21 | 2 | 2 | |

Most changes were steps that the manual asks for: `restore --erasures-repeated`, `--replace` or `--keep-tokens`, `promote --old-region-is-off`, `repair --events`, `reinstate`, a mirror's flags, or an exit code of 1 for an erased key that matched nothing.
The others mended the reproduction, as one that traced a system call which clients no longer make. That one no longer provokes a handshake either, so only `TestAHandshakesPaddingIsReadAtOnce` shows [its fix](bugs/a-handshake-is-read-bytewise.md).
The two that can't run read a backup's former layout, and `TestCheckRefusesAnotherBackupsShard` and `TestASlowRestoreFlagsAllShardsUntilItsEnd` stand for them.

The three limits:

- A gateway that was cut off with nodes which `recover` gave up got 5 short, trusted answers in the moment before it heard a survivor.
- A shard saved nothing while its primary was dead and one secondary's disk was full.
- 3 of 474 trusted answers lacked up to 684 of a bot's attempts, which is about 50 ms of them. With the manual's 330 ms allowed for attempts that weren't `pending`, none of 1,657 was short, in three runs that held fewer checks back.

## Do the regression tests fail without their fixes?

We tried one or more tests for each of `a680ff8b`'s losses and wrong answers, apart from those of the chart and of the Feast example. A test ran on the commit before its fix. Where it didn't compile there, we took the fix's deciding line out of the present code. Each failed, though we didn't read the reason for those on real processes.
The test of a cached listing passed in its first form, and fails in its present one.

Two stories of the tail passed at first, because a second defence stood behind the line that we had removed. A primary whose entry is refused both logs its tail again and keeps those updates as hints, so `TestAPrimaryLogsItsTailAgainIfItsEntryIsRefused` needs both gone.
`TestACopyThatIsMovedAwayIsTheOnlyHolderOfNothing` fails if a new primary drops the reported tails, but not if voters may change ahead of the tail. That rule's guard names another test.

We also tried further cases of five fixes, the first four on `7df92d39`:

| fix | case | result |
| --- | --- | --- |
| [Late records](bugs/scattered-late-records-leave-a-card-complete.md) | 30,000, each of its own card, while consumers and nodes were killed | All 4,900 sampled answers about those cards were flagged, for every kind of object, and none about 50 others. |
| [A rollback past a recovery](bugs/a-rollback-past-a-recovery-is-trusted.md) | past two recoveries; of two volumes, with the third node dead | No answer was trusted. |
| [A full catalog](bugs/a-backup-of-a-full-catalog-never-restores.md) | from the archive; with twice the shards; from a backup of the restored cluster | Each restored. |
| [A stale schema file](bugs/a-stale-schema-file-removes-a-check.md) | a byte order mark; CRLF; two edits at once | Nothing was undone. A file whose `# version` line is indented, or has further words, counts as one with none. |
| [A registry's context](bugs/a-named-context-finds-no-schema.md) | four spellings of its name, a name that doesn't exist, and none, while other contexts give the number to another schema | The other schema was never used. |

## The targets of the tail and the outbox

| | `a680ff8b` | target | now |
| --- | --- | --- | --- |
| Causes of `may_miss_concurrent` | 12 | at most 5 | **Met,** by the rows of [the manual's table](../docs/saving-after.md#bursts): 5. Both tables join related conditions in one row. Neither count has the racers of a value with `over`. |
| Flags after a node or a zone dies with its senders | up to 40 s | none after the election | **Met in part.** [None of 15,611 answers](checking-the-tail-from-outside.md#the-method) had one. But an attempt that the dead primary had refused, or that a dead client had named, flags its entity for 40 s, and the first also [some others](bugs/a-floods-flag-outlasts-a-failover.md). |
| Shards that one failure marks | some | none | **Met,** in those records, and in the reproductions of [a crash during a move](bugs/one-crash-during-a-move-marks-shards.md). |
| A bot of 20,000 checks a second | it hangs its client | no call outlasts its timeout, no event is given up, and under 0.1% of other checks fail or are flagged | **Missed** in the last part: 2 to 3% do in [its first second](floods-over-channels.md), and at best [0.8% of the bad day's row](holding-a-bot-back.md#a-bots-events-moved-primaries) were bad, late ones included. No event was given up. Its client's longest call took 205 ms, with a timeout of 200. |
| A check's p99, with 1 ms between zones | | at most 0.5 ms more | **Missed** with 0.1% loss, [by over 0.5 ms](passed-answers.md#against-the-last-release). Without loss, two short runs show no difference. Those runs predate later work on repairs. |
| Lines, outside what serves the upgrade | | 1,500 fewer | **Missed.** The plain tail saved 260. `client`, `requests`, `replicaset`, `flow` and `tail` now have 24,701 lines without tests, where they had 21,648. That includes passed answers, seamless handovers, slow nodes and shadow values. |

What only the upgrade needs was to be one package. It is `rules6`, with 821 lines, and three files with 298 more.
