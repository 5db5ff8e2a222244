# A handover makes cards incomplete for the events of failed checks

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with six shards and a gateway, with a counter `n` on `card` and `keep: 30d`. Save 100 events of other cards.
2. Restart one node with SIGTERM and `--memory 64KiB`, so that shards refuse events. Wait 6 s.
3. On each of 30 new cards, send one check that saves first, with `exclude_event` on its question. Each gets 503, `unknown` and no answers. Don't send them again.
4. Restart that node with SIGTERM and its usual memory. Wait 6 s.
5. Ask for `n` of each card over 30 days, at once and 45 s later.

## Expected

All are 0 and complete, as after any other write that failed. No event was pending, and no answer has counted one.

## Seen

At first all are complete. After 45 s, 14 and 8 of the 30 are incomplete (2 of 2 runs), and stay so. No process logs an ID or a time, so the operator can't tell what to resend or repair.
Under load with kills, handovers and schema changes, 1 to 3% of entities ended incomplete with no event given up, most of them after such a check.

Control: without `exclude_event`, all stay complete. With it, release 18b4357 also leaves all complete, so this is a regression.

## Cause

`pendingList.inherit` (`internal/replicaset/pendingtransfer.go`) sets `savesAfter` on every update of a transfer, and `markExpired` then logs a mark, silently, that lasts until a repair.
[The fix that added this](counted-events-vanish-with-their-sender.md) names it as a cost. It takes only a planned restart, which is the usual cure for the shortage, and the transfer could carry the bit.

## Fix

A transfer says of each update whether it needs a mark, and a successor marks only the events of checks that save after. The tester's program was built just before that change.

## Test

`TestARefusedEventLeavesNoLastingFlagAfterAHandover` in the simulator. Since a check became [one operation](../one-operation.md), no primary marks anything.
