# A repeated erasure misses longer keys, if it first ran during the backup

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with 64 shards, a counter on `card`, and one with buckets of a day on `pair`, whose key is `[card, shop]`. Import an event of an hour ago for each of 40 cards.
2. Start `lately backup`, and pause it once the file of shard 30 exists, in place of a large backup. Erase the 40 cards, keep the output, and let the backup finish.
3. Restore it onto new nodes, and save 400 events of other cards.
4. Run `lately erase card --repeat` on the output, and `lately vouch`. Ask for the 40 pairs.

## Expected and seen

Every pair should have 0. The command says `found and erased 40 of 40` and exits with 0, but 5 to 13 pairs keep their erased event (4 of 4 runs). A plain `lately erase` of such a card takes it for a later event, and keeps it.
If the erasure comes after the backup, none does (2 of 2).

The answers are flagged by the restore's gap, and its repair brings them to 0 (2 of 2). The steps leave that repair out if a stream carries all events, which was not tried.

## Cause

The card's shard was copied after the erasure had finished, and the pair's before it began. `eraseHolder` in `internal/erasure/erase.go` trusts `finished`, and sends `EraseWholeBuckets`, which keeps the
bucket that spans the erasure once the shard has any later event. By the code, the recovery of the pair's shard alone does the same.

## Fix

The longer key's own shard decides. If the gap of a restore or a recovery contains the erasure's time, the shard may never have seen the search, so it drops the bucket that spans that time, and flags the rest of it.

`TestARepeatReachesLongerKeysThatTheBackupCopiedBeforeTheErasure` shows it. The cost: repeating an erasure that ended in the five minutes before the backup drops such a bucket needlessly, until a repair.
