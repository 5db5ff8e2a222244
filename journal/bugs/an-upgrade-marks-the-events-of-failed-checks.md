# A rolling upgrade makes cards incomplete for the events of failed checks

State: open

Found by an independent tester.

## Steps

1. Start three nodes of 18b4357 with six shards, and a gateway. `card` has a counter with `keep: 30d`. Save 100 events of other cards.
2. Restart one node with `--memory 64KiB`, so that shards refuse events. (A short timeout fails checks as well.)
3. On each of 30 new cards, send one check that saves first, with `exclude_event`. Each fails with no answers. Don't send them again.
4. Within 40 s, upgrade the nodes one by one with SIGTERM, with their usual memory.
5. Ask for each card's count over 30 days, at once and 50 s later.

## Expected

All are 0 and complete, as after any other write that failed.

## Seen

All are complete at once, and 30 of 30 are incomplete 50 s later (2 of 2 runs). Nothing is logged, so the operator can't tell what to repair.
Under ordinary load with some short timeouts, and no shortage, a half-done upgrade left 14 of 5,639 entities so. One of them lacked only an event that was rejected as `too_late`.

Control: with the same restarts on the new program alone, or on the old one alone, all stay complete.

It is a regression: 18b4357 alone passes.

## Cause

`readPendingTransfer` (`internal/host/pendingtransfer.go`) takes an update without the bit `needsNoMark` for the event of a check that saves after. An old node never sets that bit, and drops it from updates that it passes on. So every update of an old node's transfer is marked. [The fix for handovers](a-handover-marks-the-events-of-failed-checks.md) covers only new nodes.
