# A primary whose disk has no inodes stops its shards at the next schema change

State: fixed

Found by an independent tester.

One node's disk has no inodes left. It keeps its primaries, and `lately status` calls every shard healthy. A backup then fails, and after a schema change
its shards refuse every event for as long as the disk stays so.

`docs/operations.md` says: "A disk with no inodes or quota left counts as full. A shard goes on with one full disk." Promise 4 allows refusals for 10 seconds.
[The fix for such disks](a-disk-without-inodes-is-not-full.md) doesn't cover this. 18b4357 fails in the same way.

## Steps

1. Start three nodes with 6 shards, with n0's data on a tmpfs of `nr_inodes=400`. Save a few events.
2. Create empty files on that tmpfs until it refuses, and wait 10 seconds.
3. Run `lately backup`.
4. Add a field with `lately schema apply`, and save events for 30 cards through each node, for 40 seconds.

## Expected and seen

n0 should count as full and hand its primaries over. With no blocks left in place of no inodes it does, and steps 3 and 4 succeed.

- The backup fails after 30 s with "can't reach a node at ADDRESS: context canceled", though the node answers.
- `schema apply` exits with 1: "not yet in force in 2 shards, which take it as soon as they serve".
- From then on, every event for n0's two shards gets `unknown`, "the schema is changing": 12 or 13 of 30, through every node, with no end in the 40 seconds.
- Meanwhile `lately status` says "Every shard serves, with all its copies" and exits with 0, and n0's `/readyz` is 200. Only n0's log says "saving the map failed".

The events were refused in 2 of 2 runs, and the backup and the schema change failed in 4 of 4. A restart of n0 makes it count as full.

## Cause

`ManageSpace` (`internal/store/space.go`) probes for a new file only once the log lacks some of its prepared files. Until the log has used one up, nothing shows the disk as full:
neither a checkpoint nor a map that fails with `disk.ErrFull` sets `refusesFiles`. `saveMaps` (`internal/daemon/gossip.go`) installs no map that it can't save, so the node leads
its shards under the old schema for ever, while every sender has the new one. The refused events never use up a log file. By the code, any lasting failure to save the map has this effect.

## Fix

The store probes with a file of one block every second, and not only once the log lacks a file. So the node counts as full within a second, and hands its primaries over. The steps above passed on real processes.

A map that can't be saved for another reason, such as a changed permission on the data directory, had the same effect. After five such failures in a row, over one second, the node hands its primaries over and exits with the error.
Staying on as a secondary was not chosen: the node could still win an election, and would never learn of a moved copy or a new schema.

**Tests.** `TestAnIdleDiskThatTakesNoNewFileIsFull` in `internal/store`, and `TestANodeThatCannotSaveItsMapStopsNoShard` in `internal/proof/e2e`. Both failed before.

**Cost.** Each node creates and deletes one file a second. That [proved costly](../fresh-memory.md#the-probe-of-the-disk), and is now one in five seconds.
