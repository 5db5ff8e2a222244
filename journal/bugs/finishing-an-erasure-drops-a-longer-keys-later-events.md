# Finishing an erasure drops a longer key's later events, and says that it kept them

State: fixed

The last two sections say how. The rest describes version 4 of the rules, and its tests.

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

A shard watched a longer key only for five minutes after the erasure, and a rerun didn't use what it had seen. It watches for as long as the key is on the blocklist, and any erasure keeps a longer key whose first event came after its time.
That covers an interrupted erasure, and the steps above. Test: `TestFinishingAnErasureThatHadBlockedItsKeyKeepsALongerKeysLaterEvents`.

Where a bucket is dropped, the command says how many keys may have lost later events, and names the repair.

**Cost.** Once a shard has a blocklist, each update of an entity type that can hold an erased key looks it up there. A longer key that holds one takes a note.

## What version 4 left

The bucket was still dropped if the longer key had events that nothing watched: before the upgrade, or while the key was off the blocklist, as after an earlier release's `POST /v1/erase`. It was also dropped if an interrupted erasure had left earlier events in it.
The shard held one total, which is the same whether an event came just before the erasure or just after, and keeping it could leave erased events for good.
So it went, flagged, and a repair brought the later events back.

## Fixed in version 5

With [one cutoff](../one-cutoff-for-an-erasure.md), a shard drops a longer key's record before its first later update, so no bucket has both kinds of event. It does so until the erasure is finished, even if the key leaves the blocklist.
`TestARerunFinishesAnErasureAndKeepsLaterEvents` kills an erasure after each command, with buckets of a day, and wants exact and complete answers.

## Erasures from before version 5

These have no pending cutoff, so a longer key's bucket can mix erased events with later ones. Finishing one dropped that bucket, flagged. Rules 5 had also ended the watch, so that hit a key which began after the switch too.

- **A shard keeps such a bucket, and flags it.** It knows an older erasure by its time, which precedes the shard's switch to rules 5. Each run of the command says that the key may still count erased events, and exits with 1.
  A repair makes the bucket exact, and `erase --now` removes it. Test: `TestFinishingAnOlderErasureReportsAMixedBucketUntilItIsSettled`.
- **The watch goes on** until the longest bucket that was open at the switch has closed, so a key that has only later events stays complete. Test: `TestFinishingAnOlderErasureTakesNoLaterEvent`.

**Cost.** A bucket that has only erased events is kept and flagged too. A missing note of the watch would suggest that, but doesn't prove it: the key may have been blocked under rules 3, or have left the blocklist and returned.
Keeping a bucket can be undone by one command, while dropping it needs an export.

Events within an older erasure's reach, which is at most a minute, are still [kept out and flagged](../one-cutoff-for-an-erasure.md#older-erasures).
