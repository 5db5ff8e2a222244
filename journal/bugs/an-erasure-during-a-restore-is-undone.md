# An erasure during a restore is acknowledged, and undone

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Import 400,000 events of 100,000 cards into a cluster of 128 shards, and back it up.
2. Start `lately restore` onto three new nodes, and kill the command once some shards are loaded. `lately status` says that every call is refused until the restore finishes.
3. Send `POST /v1/erase` for 20 cards.
4. Run the restore again, as the manual says, and ask for those cards' counts.

## Expected and seen

The erasures should be refused, as events and imports are, or else last. Those of the loaded shards get 200 and `erased`, 12 to 16 of the 20. After step 4, every one of those cards has its events again (4 of 4 runs).
If the erasures come after step 4, none is undone (2 of 2).

The answers are incomplete until `lately vouch`, and the manual says to repeat the erasures made since the backup. But a service that has repeated one against the new cluster has been told that it is done.

## Cause

`Restoring` is among the refusals for which `Refusal.OnlyEvents` holds, in `internal/replicaset/propose.go`, so that the restore's own commands pass. `vet` in `internal/requests/writes.go` lets `KindErase` pass too.
The rerun's `RestoreBegin` then empties the shard. By the code, `KindMarkFilled`, `KindVouch` and the streams' commands may pass in the same way, which was not tried.

## Fix

While a cluster is being restored, its nodes refuse every command but the restore's own (`refusalOf` in `internal/requests/writes.go`).

**Test.** `TestAnErasureIsRefusedDuringARestore` in `internal/proof/e2e`.
