# A type that is added again brings an erased key into a backup

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with 6 shards. The schema has `card`, and `pair` with the key `[card, shop]`, each with a counter.
2. Save 20 events of the card `4000123412341234`, each at another shop.
3. Drop `pair`, with `lately schema apply --yes --allow-drop`.
4. At once, run `lately erase card 4000123412341234`, apply the first schema again, and run `lately backup b`.
5. Search the files of `b` for the key.

## Expected and seen

`docs/erasure.md` says that only earlier backups hold the key. All commands exit with 0, and the shards' files hold it in plain text (3 of 3 runs).

Controls: none holds it if `pair` stays dropped, if another type is added, or if `pair` is added again before the erasure.

All of it must come before the sweep has freed the dropped records. Release 18b4357 has it too. [The fix for drops](a-backup-after-a-drop-holds-an-erased-key.md) doesn't reach it.

## Cause

A type that is added again has its old ID. So `Snapshot.writeRecord` (`internal/engine/snapshot.go`) finds a type for the old record, leaves out all its sections, and still writes its key.
A record with no section left should be left out.

## Fix

A snapshot leaves out a record of which no section is left. A sibling: `seen` takes its old ID again too, so its section counts as dropped if the record is from before that.

**Test.** `TestASnapshotHoldsNoErasedKeyOfATypeThatIsAddedAgain` in `internal/engine`, which failed before.

**Cost.** None.
