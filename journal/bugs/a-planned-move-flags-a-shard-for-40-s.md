# A join or a removal can flag a shard's answers for 40 s

State: fixed

Found by an independent tester.

## Steps

1. Start four nodes with 96 shards, and a gateway. Find a card on each shard.
2. In turns, start a further node, and `lately remove` the oldest. Let each change finish.
3. After each, send every card a check that saves after, with `"read": "primary_only"`.

## Expected

No answer has `may_miss_concurrent`, since nothing has failed.

## Seen

After the 8th change in one run and the 4th in another, one shard's primary flagged every answer for over 30 s. Its epoch had risen by three or more in that change.
Under load it showed once in 246 epochs of planned changes, and the flag passed through ten further handovers. A rule that declines flagged answers declines all of that shard's payments meanwhile.

Control: 16 turns with no change flag nothing.

Release 18b4357 has it too, but there the flag lasts 3 s.

## Cause

From reading, and not confirmed by a trace: `noteHandover` (`internal/replicaset/pendingtransfer.go`) sends a transfer only if the copy has served in its epoch. A successor that hands over again before it serves sends none, so the next one takes its election for unplanned.
In the run under load, the flag began after an epoch in which no node answered, between two that were 100 ms apart.

A trace on real processes then confirmed it: in both runs that showed the flag, that shard alone had a handover by a primary that had not served. Such a primary also dropped the events that it had been handed, though the flag covered for that.

## Fix

Every primary that hands over sends a transfer. One that has not served passes on the events and the doubt that it has inherited. The steps above then passed in 4 of 4 runs of 16 changes, after failing in 2 of 3.

**Test.** `TestASuccessorThatHandsOverBeforeItServesPassesOnWhatItWasHanded` in `internal/proof/sim`, which failed before.

**Cost.** None.
