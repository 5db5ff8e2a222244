# A record that was checked late missed its alert

State: fixed

An alert's check measured its windows back from the present, as a live check does. Three attempts lay within 40 seconds, and the third was checked 30 seconds late, as after a rebalance. `window: 1m` then counted one.
The answer was trusted, so the record was passed over in silence. Only a record that was later than its whole window was flagged. The tests' windows were all an hour long.

**Fix.** The check moves each window's start back by the record's delay, and the end of one with `ago` too. The partition's later records aren't saved yet, so the count is the one that a prompt check would have had.
Where the object's `keep` cuts off over a tenth of the window, the value is incomplete and the record undecided.

**Considered and dropped.**

- Calling every late record undecided needs no change to the question, but then each rebalance hides all short bursts.
- Ending the window at the record too would leave out racers from other partitions, and the k-th attempt would no longer see k. Sets have no end anyway.
- Flagging any cut, however small, would flag most records wherever the window is as long as the keep.

**What remains.** A late record's window also has what others have saved since, so it may be too high for an entity that other partitions or live callers feed. Up to a tenth of a window that is as long as its keep could be missing, unflagged, until [a later fix](an-alert-loses-the-start-of-its-window.md).

**Tests.** `TestALateRecordIsJudgedByTheWindowBeforeIt` and `TestAnAlertsWindowsStartBeforeItsEventAsFarAsTheirKeepAllows`.
