# One shard's refused events keep a client from writing to a healthy shard

State: fixed

Found by an independent tester.

## Steps

1. Start six nodes with 24 shards, and two gateways. Save 90,000 cards. The schema is one counter.
2. Restart n6 with `--memory 1MiB`. Its 12 shards refuse events. The other 12 have no copy on it, and are healthy.
3. Send the first gateway 300 checks a second with `"save": "after"` and `timeout_ms` 100, on cards of all shards.
4. Ten times a second, send each gateway `POST /v1/events` with one event for each healthy shard, and `timeout_ms` 1000.
5. Kill one of n1 to n5, start it a second later, and wait five seconds. Repeat, up to 25 times.

## Expected

Each healthy shard takes writes again within 10 s of the kill, through both gateways.

## Seen

After about one restart in ten, one or two healthy shards take no write from the first gateway for over 10 s: 15.6 s, and three times 43 to 45 s, which was the end of the test.
Each write fails with "the call's timeout passed, and it has no primary; n2 said not_primary". The shard has a primary: the second gateway's longest gap is 0.7 s.
Meanwhile the first gateway gave up as many as 13 checks' events with "no primary". Nothing was lost without a sign.

Three nodes show it too, just after a shortage has ended. One Go client's `Record` calls, and its checks that save first, failed on four shards for up to 8 s.

Control: if the checks go only to healthy shards, the longest gap in ten restarts is 0.6 s. The last release has the bug too (10.7 s in one run).

## Cause

This is read from the code, and fits the symptoms. A write that no copy takes, as during an election or a handover, enters its shard's `outageQueue`, and `route` puts every later write behind it.
News of a new epoch releases the queue. If a write enters after that news, only a probe can end the outage.

`retryDue` in `internal/client/queue.go` sends a probe only when `RetryBudget.ProbeAt` (`internal/flow/budget.go`) allows, which needs at least half of the reserve to be unspent.
The loop below it pays for refused events with `Spend`, which may use all of the reserve. So while refused events of any shard are due, the budget never returns to half, and no probe is sent.
Reads that the same primary serves don't release the queue of writes.

## Fix

The budget notes what it has spent on refused operations, and `ProbeAt` leaves that out. Probes still pay from the same budget, and `retryDue` serves them first. So they always get their half of the reserve,
and a client sends no more in all than before. The fix also covers the write that asks another copy while its primary is silent, which goes by `ProbeAt` too.

**Test.** `TestRefusedEventsLeaveRoomToProbeAnotherShard` in `internal/client`.

**Cost.** While some shards have no primary, refused events are retried less often, since probes take their part of the budget.
