# Finishing an erasure drops a longer key's later events, and says that it kept them

State: partly fixed

Found by an independent tester.

## Steps

1. Start three nodes of 18b4357, with counters in buckets of a day on `card` and on `pair`, whose key is `[card, shop]`.
2. Save an event of c1 at s1, and run that release's `lately erase card c1`. It succeeds.
3. Upgrade the nodes one by one. Save three events of c1 at another shop, s2.
4. Run the new `lately erase card c1`.

## Expected and seen

The three events should stay. The command says `also erased 1 other key` and `kept the events that 1 key had`, and exits with 1. The card has 3, but the pair (c1, s2), which has only later events,
goes from 3 to 0, and is incomplete until a repair (2 of 2 runs). The command doesn't mention a repair. If this release made the first erasure, the pair keeps its 3.

## Cause

An erasure of an earlier release has no `erasureFinished` row. So `eraseHolder` in `internal/erasure/erase.go` sends `EraseAsOf`, which drops the bucket that spans the erasure.
By the code, the rerun of an erasure that was interrupted does the same.

## Fixed

The command says how many keys may have lost later events, and names the repair. The manual says so too.

## Open

The bucket is still dropped. Nothing records whether an earlier release's erasure reached this longer key, or whether its bucket has erased events, and keeping it could leave those for good.
So it goes, flagged, and a repair brings the later events back. `TestFinishingAnErasureKeepsALongerKeyThatHasOnlyLaterEvents` shows the loss, the flag and the repair.
