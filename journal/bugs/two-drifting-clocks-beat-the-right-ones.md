# Two drifting clocks of five beat the right ones while a node is down

State: fixed

Found by an independent tester.

## Steps

1. Start five nodes with 20 shards, and a counter with buckets of 1 s. Kill n1.
2. Move the wall clocks of n4 and n5 ahead together, by 0.4 s every 0.25 s, to 45 s. The other three stay right.
3. Save an event for each of 100 cards, and ask for a window of 30 s.
4. Set both clocks right, start n1, wait 8 s, and ask again.

## Expected and seen

Most clocks are right, so n4 and n5 should stop answering. In their place n2 and n3 "doubt their clocks", and n4 and n5 lead the shards. All 86 and 89 acknowledged
events were missing from complete answers (2 of 2 runs). After step 4 those cards were still refused: "the shard's time is in the future", until `lately recover`.

With n1 running, n4 and n5 stop answering and nothing is wrong (1 of 1). At 18b4357 all four nodes doubt their clocks, and serve again after step 4.

## Cause

In `internal/replicaset/clock.go`, `clockVotes.confirm` accepts a new skew if one trusted witness agrees and no majority disagrees. Two against two of five is no majority,
so each wrong node confirms the other's next small step. At 5 s, `refute` makes the right nodes give up, since it takes the clock that is behind for the wrong one.

By the code, one slewed clock of three does the same while a node is down: a slew moves the monotonic clock too, so it is no step. That was not shown.

## Fix

A witness lends its trust only to a node that has no trusted clock. A trusted one moves only by a majority, so two clocks that drift are both in doubt after a second.
Refusing the loan whenever another trusted witness disagrees was considered: it fails if the two hear only each other.

`TestTwoClocksThatDriftTogetherCarryNoTrustAlong` (the simulator) gave a window that was 3 s off without it.

It costs this: a clock that is rightly stepped by 1 to 5 s, while half of its witnesses are down, waits for more of them. The slewed clock beside one right one is not covered, as
one against one is a tie. The tester could not show that case.
