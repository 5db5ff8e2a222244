# An erasure through the API has no time to repeat, and the manual's stand-in loses events

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with 64 shards, and a counter `n` on `card`. Save an event for each of ten cards, and take a backup.
2. For each card, save an event every 5 ms, and meanwhile call `POST /v1/erase`. Note when the call returns. Then note each card's count.
3. Restore the backup onto new nodes. Repeat each erasure as of the time at which its call returned, as `docs/erasure.md` says.
4. Run `lately vouch`, and the printed repair with every acknowledged event.

## Expected and seen

Each card should have the count of step 2. All 20 cards of two runs had 1 to 3 events fewer, and were complete.
With the shard's own times, which a rerun of `lately erase` prints before the cluster is lost, all 10 were right.

The calls took about 50 ms. One that waits for a failover or a large search takes seconds or minutes, and loses that much.

## Cause

The reply is only `{"status": "erased"}`, and Go's `Erase` returns only an error: `Client.Erase` in `internal/transport/command.go` discards the report.
The shard gives the time when it drops the entity, and the call returns after the search. Events between the two count, and the repeat erases them.
The HTTP reply could carry the time.

## Fix

The HTTP reply has the shard's time in `as_of`. Go's `Erase` must keep its signature, so `EraseWithTime` returns it. The manual's advice to use the time of the call's return is gone.
A caller who kept no time can still get it from `lately erase`, as long as the cluster has the erasure.

`TestAnErasureThroughTheAPIGivesItsTime` compares both with what the command prints.
