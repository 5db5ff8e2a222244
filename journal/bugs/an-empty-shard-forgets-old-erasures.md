# A shard that is recovered empty forgets every erasure, and its repair brings the entities back

State: fixed

Found by an independent tester.

`docs/erasure.md` says that a repair doesn't bring erased events back, that the entity's shard keeps the erasure "for good", and to keep the command's output only "until your next backup".
After a loss, `lately recover` and `docs/operations.md` ask only for "the last" or "recent" erasures. But a shard that starts anew has lost all that it ever had, and `lately vouch` then
prints a repair of the whole `keep`. That repair revives the entities, complete.

## Steps

1. Start six nodes with 12 shards. Import one event for each of 120 cards, erase 60 of the cards, and take a backup.
2. Kill the three nodes of one shard, and run `lately recover --accept-loss`. It starts that shard anew.
3. No erasure is newer than the backup, so run `lately vouch`. Wait, and run the repair that it prints with the whole export.
4. Ask for the erased cards.

## Expected and seen

They should stay erased, or the runbook should ask for every erasure there has ever been, and say to keep them. The repair exits with 0, and 6 of the 60 erased cards count 1 again, complete (2 of 2 runs).
If one copy of the shard survives, none returns.

## Cause

An erasure's lasting record is a note on the entity's own shard (`erasureNote` in `internal/engine/erase.go`), and `findErased` (`internal/tools/backfill/erased.go`) asks only that shard.
`newRecoverCommand` (`cmd/lately/recover.go`) prints the same advice for `admin.Restart` as for `admin.Promote`. The other shards' blocklists, and the backup, still have these erasures, but nothing reads them for this.

## Fix

The erasures are part of what such a shard loses, and its answers are incomplete until `lately vouch`. The fault was that the command and the manual asked for too little before that.
After a shard has started anew, `lately recover` asks for every erasure, and the manual says to keep the output of `lately erase` for as long as exports have the events.
With that step added, the steps above left all 60 cards erased, and no answer incomplete.

Copying another shard's blocklist was considered, and not tried. It holds only the last 65,536 erasures, so the operator would still have to repeat them all.

**Test.** `TestAShardThatStartsAnewNeedsEveryErasure` in `cmd/lately` checks the advice.

**Cost.** Operators keep a list of erased keys.
