# `remove` takes out a dead newcomer that some shards need

State: fixed

Found by an independent tester. It came with [the fix of growing from one node](growing-from-one-node-stops-writes.md).

## The promise

`docs/operations.md`: during `lately remove` the cluster serves throughout, and makes each new copy before it drops the old one.

## Steps

1. Make a cluster of one node with 12 shards and `--replace-after 5s`, and save events for 100 cards.
2. Start `j0` with `--join`. Poll `/v1/map` until it lists `j0`, and then until its version changes again, which orders the first copies.
3. Kill `j0` 0.10 to 0.13 s later, and wait 17 s. The moment is right if `lately status` says that some shards wait for `j0`, and shows it with 0 copies.
4. Run `lately remove j0`.
5. Start `j0` again on its own directory, wait 9 s, and save 100 events.

## Expected and seen

Expected: step 4 is refused, or the shards serve after it.

Seen: step 4 prints "Removed j0." and exits with 0. In step 5 `j0` exits, since it "was removed from its cluster". Four shards still wait,
35 to 39 of 100 events aren't saved, and the status says "Bring j0 back". The only other advice is `lately recover`, which makes answers
incomplete though no disk was lost. It showed in 3 of 3 runs that hit the moment.

Control: without step 4, all 100 events are saved after the restart (2 of 2). At 18b4357 step 4 is refused, and the restart cures all (1 of 1 at that moment).

## Cause

Read from the code. A shard's log makes the newcomer a voter before the map's `Have` says so, and without a majority the shard never reports it.
`stillWanted` (`internal/cluster/placement/plan.go`) takes `len(s.Have) == 1` to mean that the dead node never voted, and drops it from `Want`.
`Map.Held` is then 0, so `drain.Start` and the catalog's `remove` let it go. The place should be given up only once the shard's primary
confirms that it is the only voter.

## Fix

That part of [the earlier fix](growing-from-one-node-stops-writes.md) is undone, since the bug that it ended was the milder one. The planner keeps a dead newcomer's place, so
`lately remove` is refused again. `TestThePlannerKeepsThePlaceOfANodeThatDiedJoiningASingleOne` fails if the place is given up on the map's word alone.
