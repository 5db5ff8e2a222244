# A backup after a drop holds an erased key

State: open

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

**Test.** `TestKnownABackupAfterADropHoldsNoErasedKey` in `internal/engine`.
