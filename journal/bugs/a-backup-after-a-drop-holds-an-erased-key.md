# A backup after a drop holds an erased key

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Start three nodes. The schema has `card`, `shop` with a sequence of `[card]`, and `pair` with the key `[card, shop]`.
2. Save ten events of the card `4000123412341234`, each at another shop.
3. Drop the sequence and `pair`, with `lately schema apply --yes --allow-drop`.
4. At once, run `lately erase card 4000123412341234`, and then `lately backup b`.
5. Search the files of `b` for the key.

## Expected and seen

`docs/erasure.md` says that only earlier backups hold the key. All three commands exit with 0, and 7 or 8 of the 8 shard files hold it in plain text, in 3 of 3 runs.
Without step 3, none does (2 of 2).

The backup must come before the sweep has reached the dropped data. Passes start 20 s apart and get about 3% of a core, so a large node takes longer. The nodes' own
checkpoints lose the key later, but the backup keeps it for good.

## Cause

`listMentions` in `internal/engine/mention.go` skips the records of a dropped type and the sections of dropped objects. `preserveRecord` and `PreserveLeaf` in
`internal/engine/snapshot.go` write blocks as they are, with whatever the sweep has not yet freed.

## Fix

A snapshot leaves out the records, sections and leaves that the schema at its cut lacks. Loading already threw those away, so nothing else changes, and checkpoints gain too.
Making a backup wait for the sweep was considered: a pass skips the blocks that a running snapshot needs, so its end proves nothing.

**Test.** `TestASnapshotAfterADropHoldsNoErasedKey` in `internal/engine`, which failed before.

**Cost.** After a schema change, a snapshot copies each record that hasn't been written or swept since once more. Not measured.
