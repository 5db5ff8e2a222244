# The archive as a witness

**Decision.** A node compares the first entry that each shard logs after its start with the end of the archived log. If they contradict each other, it stops and bars its directory.

## The problem

Volumes that all go back to snapshots agree with each other, and a rebooted machine has no disk mark. So the nodes [served short answers as complete](bugs/volumes-go-back-unnoticed-beside-a-witness.md). They also wrote a second history over the same indexes of the archive, which held the only copy of the lost events.

## What to compare

These were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| The node's own log with the archive's end | Any node that was down is behind the archive. Only the shard's log, after its election, says anything. |
| The epochs at one index | Archived positions have none, and the last release's archives must serve too. |
| The primary's commit index with the archive's end | New writes soon pass that end, so a late look at the archive would find nothing. |
| **An entry with a later stamp than the archive's last, at no higher index** | Chosen. Stamps never fall along one log, so this proves two histories, with no trust in any clock. |

The same holds for a later stamp on a branch that [an archived recovery has left](bugs/a-rollback-past-a-recovery-is-trusted.md), whatever its index.

Stamps do fall where `recover` has set a shard's time back. A copy that replays the entries before that point seems to contradict the archive. So a contradiction only holds the node's calls, and becomes a verdict once the copy leads or has reached the archive's end.

## What to do then

| Option | Verdict |
| --- | --- |
| Mark the loss and go on | It accepts a loss that a restore would avoid, and spoils the archive for that restore. |
| **Stop, and bar the directory** | Chosen. A recovery bars directories too, so one command, `lately reinstate`, goes on from either kind. |

## An archive that doesn't answer

A power cut that coincides with an outage of the archive must not stop payments. So a node [waits until a request fails](bugs/rolled-back-nodes-serve-beside-a-slow-archive.md), then serves, and goes on asking. It archives nothing until it has compared, and stops if the late answer contradicts it. Its directory keeps the entries to compare, [in case it restarts first](bugs/a-restart-hides-a-rollback-from-the-archive.md).
An empty location proves nothing, so a node [waits for an archive that it has known there](bugs/a-late-mount-hides-a-rollback.md), and compares again with whatever appears.

## Callers as witnesses

Without an archive, only running clients know better. Each keeps the furthest epoch and position that a shard's primaries have given it. A later request that gets an earlier one proves the rollback, and the client refuses that shard from then on, since the new log soon passes the old position.
It can't have the cluster mark the loss: it knows no time for it, and a reader's token must not flag others' answers.

Our first test lost one entry, and passed unnoticed, because the election had reused the epoch and logged as many entries before the client asked. So replies also [name where their run of primaries began](bugs/a-caller-misses-a-short-rollback.md).
A standby has nothing that didn't come through the archive, so it is no further witness.
