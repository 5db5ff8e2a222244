# What a restore undoes

**Decision.** After a restore, or a recovery with loss, a shard flags all of its past, and not only the gap. Only `lately vouch`
ends that flag. Each shard also counts its imports, repairs, erasures and schema changes, and
a backup tells it how many it has, so that an operator hears when the newest backup is outdated.

## The problem

The gap began five minutes before the backup, since no live event can be later than that. But an import, a repair or an erasure
changes events of any age. With 200 events in a backup and one older event imported after it, the restored cluster answered 200 once
its gap was repaired, and called that complete. The manual said to repeat such jobs, but a note is no guard.

The property test had missed this because only live events came between its backup and its restore. Once it drew imports, repairs and
erasures there too, and recoveries as well as restores, 19 of its 80 runs failed.

## Options

| option | against it |
| --- | --- |
| Record each job where a restore can find it | Nothing outlasts a lost cluster but its backups, and the cluster can't reach those. |
| For a recovery, ask the catalog's notes | Erasures and the API's chunks leave no note, and the catalog may be lost too. |
| Compare the export's rows before the gap with the ledger, and call the past complete if they agree | The ledger is the backup's. An export of live events agrees with it exactly when it, too, lacks the file that was imported later. |
| Make the gap start at the beginning of time | It is safe, but a year of history would have to be exported and replaced after every restore, and a stream could never close the gap. |
| **A second loss for the past, which the operator's word ends** | A restore takes one more command. |

The word is a command of its own, not a flag of `repair` or `restore`. A cluster whose stream closes the gap runs no repair, and
the word can only be given after the jobs are repeated, which is after the restore.

`--carries-all-events` does not stand in for it. That flag speaks of events, and a stream would bring back the very garbage that a
repair had removed, and the events of an erased card.

## Why a repair no longer ends the flag

At first a repair ended the flag for the period that it covered, so that a repair of all history made a restored cluster complete by itself. I knew
that files can't show an erasure, and had the commands say so. A test as a user then backed up, erased a card, restored and repaired everything: the
erased card answered as complete. A reminder is no guard here either, and the price of closing the hole is one command, which the runbook has anyway.

That long repair had a guard of its own, against an export of the gap alone. The [comparison that every repair makes](repairing-an-open-bucket.md#the-wrong-file) has replaced it.

## Tokens and the schema

A restore also undoes schema changes and loses tokens, and said neither: every service got `unauthenticated`. Putting the tokens' hashes in the backup
would have brought back a token that was revoked afterwards. So the backup has only their names and rights, and the restore prints the commands
that create them, in one ordered list with the other steps.

## What it can't do

The cluster knows only that a backup was taken. It can't know whether that one is kept, or is the one that is restored.
