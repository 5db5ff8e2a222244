# Streams closed a restore's gap without proof

State: fixed

**Found by** an independent tester of streams, in three forms. Each ended in short, complete answers about 11 minutes after a restore, with `--carries-all-events`.

| form | cause | fix |
| --- | --- | --- |
| The backup lacked the stream, which began again at `--start` after retention had deleted records. | Only a stream without `--start` looked for deleted records. | [A start that retention has passed](short-answers-after-a-retirement-or-a-start.md) is a loss of its own. |
| Checks had saved events that reached the topic late, as duplicates. After the restore they were dead letters. | A dead letter marked nothing. | A shard tells the consumer if a restore or a recovery may have lost a late event's time, and the consumer marks the event as missing. The shard keeps that period after the gap has closed. |
| A second stream was newer than the backup. The first closed the gap alone. | A restored shard can't know of that stream. | Streams close nothing until the operator has [named them all](a-vouch-closes-a-gap-without-a-newer-stream.md). A new stream makes the last backup count as outdated. |

Waiting longer than 11 minutes would only move the bug. Saving late records while a gap is open would also save those that were rightly rejected, and perhaps imported.

**Tests** (`internal/tools/backfill`): `TestAStartThatRetentionHasPassedIsFlagged`, `TestAnEventThatARestoreLostIsFlaggedIfItsRecordIsLate` and
`TestStreamsCloseARestoresGapOnlyOnceAllAreNamed`. The model test's restore used to expect a closed gap with no vouch. It now requires an open one before, and a closed one after.

**Cost.** Rules 4: one period in a shard's snapshot. A restore with late records needs their import.
