# Running out of memory or disk

**Decision.** A node holds everything that it needs on a full disk as files. Its log has three segments in reserve, which it takes by renaming.
Its checkpoints have a ballast as large as they could grow. Neither can take the other's room, and events are refused while both
are still whole. No command may take the last quarter of a segment, which is kept for the record that permits a trim.
A segment that can't grow moves into a reserve, and a primary that can't commit for want of disk stays in charge. A node whose memory is full stays so until it is 8 MiB below its budget.

## Disks that fill

The first release refused events below 64 MiB of free space, and counted on those 64 MiB for votes and ticks. That failed in two ways.
When another program filled all three disks within a second, the 64 MiB went with the rest, logs stalled, and shards lost their
primaries. When a burst filled disks of 400 MiB, checkpoints took the 64 MiB and still didn't fit. All copies share one log, which can't be
trimmed until every one has a new checkpoint, so writes stayed refused for 15 minutes.

| option | verdict |
| --- | --- |
| One ballast for everything, shrunk whenever a write finds no room | Reasoned about only. It is the simplest, but a runaway program takes freed blocks first, and on ext4 a root process can push the disk so far that freeing 64 MiB gives others nothing. |
| Count the checkpoints' room, without holding it | Reasoned about only. Nodes that share a disk would each count the same blocks, and another program could take them. |
| **Files renamed into segments for the log, and a ballast for checkpoints** | Chosen. What keeps reads alive never frees a block. A checkpoint's size isn't known beforehand, so it has to take freed blocks, and a runaway program can defeat it. |

The ballast is each copy's growth since its last checkpoint, plus the largest copy. The log's tail is at most a third of what is
then left, so a small disk gets more checkpoints instead of refusals. A checkpoint whose copy has halved is replaced, which
writes less than it frees.

Three things that we hadn't foreseen:

- Scrubbing for erasure deletes the spare files and begins a new segment. Beside a runaway program each round would have cost
  a reserve, so it waits while the disk is full.
- One full disk among three must not stop the shard, so its node kept taking entries until its log had no room for the record
  that permits a trim. It now drops commands when it is down to its last segment.
- We first dropped them always, having reasoned that all three nodes couldn't reach that point with an entry uncommitted. On ext4 under
  a burst they did, and so did the second simulated seed: after the next failover no primary could commit, and none answered. A node now
  takes what its group can't commit without it.

`go test ./internal/proof/verify/stress -run 'EveryDiskFills|ABurstFills' -fs ext4 -v` runs both cases on loop devices of 400 MiB, and
`-program` runs another build. One run each, on a busy machine:

| | the first release | now |
| --- | --- | --- |
| A runaway program fills all three disks under a burst; then each node is killed and restarted in turn | the first node never became ready in 60 s | every check answered; failovers took 0.4 to 0.5 s |
| A burst of new keys, kept for 10 s, runs until the disks refuse it | no write in the 2 minutes that we waited | writes were back as soon as it stopped, and a third of each disk was free 26 s later |

## A burst that outran the measurement

With 200 seeds in place of four, two of the simulator's stories failed. In one, all three copies waited for good with a
checkpoint of everything committed and a log that they couldn't trim: the record that permits a trim had no room.

The disk is measured after every quarter of a segment, and heartbeats tell the primary. The trace showed three segments
logged between two measurements, and the secondaries then taking three more, because the group couldn't commit without them.
That exception had no bound.

| option | verdict |
| --- | --- |
| Move the thresholds, and stop saving uncommitted entries again on a small disk | Built first. One of the two seeds still failed. It would also have let a shard without a majority fill a small disk. |
| Let a jammed log take the ballast | Reasoned about only. Up to 64 MiB may be waiting to be synced, and the ballast can be smaller. |
| **A limit on the log's address** | Chosen. Each measurement says how far the log can be written, less a quarter of a segment. Every command is compared with that before it is saved, on the primary and on each secondary, so the speed of a burst doesn't matter. |

The limit counts the disk's free space, or a slow measurement would throttle a healthy node. So another program can still
take room that the limit has promised, and the reserves are what meets that. The four stories of full disks then passed 1,200
seeds each. The limit does cost something: a secondary at its limit takes no command, so its shard's writes wait for its next trim.

The other seed was a secondary that had dropped committed entries while its disk was full, and was needed after a failover. Once its
group refuses events, it now catches up until it is on its last segment.

## A reserve that was given away

`TestEveryDiskFillsAtOnce` failed in 5 of 12 runs when six ran at once on eight cores: a shard had no primary for as long as the disks
stayed full. We suspected the limit on the log's address. A trace showed logs that were 25 MB below it, and whose synced position never
moved again, while their three reserves had vanished.

A scrub ends the newest segment and then truncates it. A write that came between the two began a new segment, and that was
truncated instead, with 16 MiB still promised to appends. When the disk then filled, the log deleted a reserve to let the segment grow.
The runaway program took the blocks, and the log deleted the next. A segment made from a startup file had the same weakness after 256 KiB. The simulator
had missed both, because its runaway program took blocks once a millisecond, and so never in the middle of a sync. It now takes them at once.

| option | verdict |
| --- | --- |
| Close the gap in the scrub, or overwrite with zeros there | Reasoned about only. It leaves the startup files. |
| Write the batch to a new segment | Reasoned about only. Its records already have their addresses, and a segment's opening is longer than the barrier that it would replace. |
| **Copy the segment into a reserve, and rename that over it** | Chosen. It frees nothing first, and changes no format. It costs one copy of up to 16 MiB, and the limit on the log's address counts the reserve as spent. |

The test then passed 32 runs of 32 on tmpfs, eight at once on eight cores, and 24 of 24 on ext4, six at once. A single entry that is larger than a segment still
needs freed blocks.

The stricter runaway program showed a second way to lose a primary. After a burst that is larger than the reserves, the primary holds entries
that no majority has room for. It resigned after 2 s without a commit, and no successor could answer before committing the same entries. It now keeps its
lease, which needs no disk, ends those writes as `unknown`, and refuses new ones. If it dies in that state, the shard may wait for room. Ruling that out would
take credit from each secondary for every byte in flight, which we haven't built. With real nodes, twelve callers posting 10 MB each never got that far in six runs.

## A full node that opened again

`TestMemoryBudget` failed now and then with "a full cluster saved 2000 more events". We logged the pool's use at each tick
in 25 runs, of which one failed. After the refusals began, use fell by up to 2 MiB within a second in most of them, and below the budget in 4.
Nothing had expired: a node that is short of memory sweeps ten times as fast, and the sweep packs half-empty slabs. So
`used >= budget` went false, a burst was admitted, and it went true again.

A full node now stays full until it is 8 MiB below its budget. A share of the budget was rejected, by reasoning: at 3% of
6 GiB, a node whose only relief is IDs expiring would refuse everything for minutes.

Reading that code showed a second way in. A primary forgot that a peer was full after 400 ms of silence, which a starved
machine can cause, and the peer then had to apply what it had missed. It now believes a silent peer's last word for 3 s.

## Starting on a full disk

A process writes only to segments of its own, and after a reboot it must record its doubt and take a new log ID before it
does anything: two new files. It had one spare at most. So on a disk with no free byte it couldn't start, and since an
election after a power cut needs every voter, one such node kept all its shards down.

| option | verdict |
| --- | --- |
| Start with the doubt still unsynced | Reasoned about only. The node couldn't vote, which is the point, and its new incarnation number would be in use before it was durable. |
| A ballast file to delete | Reasoned about only. Whatever filled the disk takes the space first. |
| **Small files of zeros, renamed into segments** | Chosen. No block is freed or allocated. Six of 256 KiB last for three starts, and are made again once there is room. |

A copy-on-write file system needs new blocks to overwrite old ones, so there the reserves may not help.

## Testing without the right to mount

The tests of full disks mounted a small `tmpfs` for each node, and skipped where that is forbidden, as in most containers.

| option | verdict |
| --- | --- |
| Mount inside a user namespace | It worked for an ordinary user, but a container's filter of system calls may forbid that too. |
| A limit on the size of files (`RLIMIT_FSIZE`) | It bounds each file and not their sum, and `statfs` would still show room. |
| A flag that makes a node limit itself | Test code in the product. |
| **Build the test's nodes with a quota around `disk.OS`** | Chosen, for when a mount fails. It counts the lengths of a directory's files, so it doesn't see metadata or deleted files that are still open. |

The test once filled all but 48 MiB of every disk beforehand, so that they became full together. It no longer does, and passed 11 runs of 11 on a
busy machine: 7 on `tmpfs` and 4 under the quota, six of them on two cores.
