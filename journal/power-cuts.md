# Power cuts on real machines

**Result.** Commit `58aef5b7` kept all 644,524 saved events through 20 power cuts, of one, two and all five machines. No promise broke in 1.95 million answers, and no node exited by itself.

## The question

We wrote it down before borrowing machines. Does version 7 keep every acknowledged event when machines lose their unsynced writes: on one, on two and on all, also during the recovery from another cut?
`kill -9` keeps the page cache, so processes on one machine can't tell, and the simulator's disk is our own model. The last such run on real kernels was at `e1e502b`, long before version 7.
Five nodes are the fewest on which a cut of two leaves some shards a majority and others none, with a node to spare for rebuilding.

## Method

Five virtual machines with two Zen 5 cores each ran the release's build, with TLS and 192 shards. Their hosts stole 0.5 to 2.4% of their time. A sixth machine recorded, and was never cut:

    lately node --data data --mark-dir /dev/shm/marks --log-tail 16MiB --erase-within 20s ...
    lately verify --addr $NODES --rate 1200 --duration 118s --record one.jsonl.gz
    lately verify --addr $NODES --rate 1200 --duration 235s --record many.jsonl.gz --refusal-limit 0

A cut kills the node without closing its connections, and drops what its ext4 volume hasn't synced. The node started again 2 to 4 s later. The machine doesn't reboot, so a script deleted the disk mark, as a reboot would.
Three times it kept the marks, since a mark that had run ahead of its disk would then show.

Three things keep such a test from passing too easily:

- **Checkpoints.** A small cluster would take none in four minutes. With those two flags each shard is due one every 10 s, so cuts meet checkpoints and trimmed logs.
- **Slow disks.** An fsync takes under a millisecond there, and five machines don't fail within one. An acknowledgement that left before its fsync would then nearly always be covered anyway. So for 54 and 89 s we capped the disks at 600 operations a second, of which a synced write takes about nine.
- **Flags excuse nothing.** A cut of two machines makes its shards' answers incomplete. The judge still demands every acknowledged event of an incomplete answer.

## What happened

| | one machine at a time | several |
| --- | --- | --- |
| seed | 614252140 | 459170907 |
| cuts | 7 | 5 of two machines, and 8 of all five |
| of those, before the last one's victims were ready | 2 | 4 |
| of those, on slow disks | 3 | 5 |
| events saved | 235,854 | 408,670 |
| answers | 790,602 | 1,164,347 |
| answers that were incomplete for a whole shard | 0 | 412,741 |
| checks that a `pending` event came to count | 58,468 | 22, as nearly all shards were flagged |
| cards checked for linearizability | 2,821 | 5,610 |
| violations | 0 | 0 |
| longest refusal of writes | 0.15 s | 11.3 s, with the time that machines were off |

After a cut of all five, every node was ready 2 to 3 s after its start, and within 7 s on slow disks. The last cut left one machine off. `lately give-up` came 5 s after the others had started, and they were ready 2 to 4 s later.
The single cuts left some entities flagged with `event_unsaved`, presumably since a node is the sender of its HTTP callers' pending events.

**The control** was the same commit with `fdatasync` doing nothing. After one cut of all five, the status said that every node had an old or empty disk, and all 192 shards waited. So these cuts do drop what isn't synced.

**What this doesn't show.** No 4 KiB block is torn there, and any fsync saves all earlier creations and renames. So a missing sync of a directory would pass. Only [the simulator](simulation.md) and [a file system that drops single sectors](checking-the-tail-from-outside.md) have tested those. No object was on disk.

## The judge took too long

The first record was judged in seconds. The second wasn't done after six minutes, so we kept it and gave the machines back.
We first blamed the search of an entity's updates for one that was given up, and indexed that for nothing. A profile then put 98% of the time into a search of all calls for an import, once for each incomplete answer.
The judge now lists the imports once, and took 25 s. Its rule is the same, and this record has no import.

## The earlier runs

These were at `e1e502b`, on machines of the same size, at 800 calls a second. They had other faults too, which weren't repeated. Their control lost its log in the same way.

| faults | events saved | answers | violations | longest refusal |
| --- | --- | --- | --- | --- |
| One at a time: power loss (twice), a partition, a one-way partition, a disk capped at 10 operations a second, a clock 1 hour ahead, a clock 10 minutes behind, 15% packet loss | 262,593 | 639,838 | 0 | 0.7 s |
| Power loss on two; on all five, five times, of which one came during the recovery from another, and one left a machine off until `lately give-up` | 182,579 | 447,048 | 0 | 9.6 s, with the 8 s before that command |
