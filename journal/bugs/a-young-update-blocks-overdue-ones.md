# A client gives up its oldest events unsent, behind one young update

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** In a flood of over 30 s, a client gave up between 170 and 50,493 events of checks, while it saved newer ones and the nodes had room.

**Cause.** A lane of the outbox had two queues, and sent the updates that a node had refused first, since those "are older". The update of a check that was just sent and pushed back went there too.
It still yielded, so it waited for the paused window of such updates, and the overdue ones behind it were never looked at. Besides, whichever shared lane came first could use the whole
window of the updates that don't yield. So pending events once waited for 18 s.

**Fix.** A lane is one heap. Pending events go first, and then the update that would be lost soonest, because its client gives it up or its shard finds it too late.
A flight takes from both shared lanes in that same order.

Giving the lane that never yields the first turn was the other choice. It would let a steady stream of young updates starve the overdue ones, which is this bug again.

**Test.** `TestAYoungRefusedUpdateHoldsUpNoOverdueOne` in `internal/client` gave up 2,399 events before the fix. `TestAnEventThatIsNearlyTooLateGoesAheadOfAnOverdueBacklog` and
`TestALaneSendsPendingEventsFirstAndThenTheOldest` show the order.

**Cost.** A waiting update takes 32 bytes of its lane in place of 8, and a logarithmic step to enter and leave it. An ordinary update now waits behind overdue ones, and its key is flagged meanwhile.
