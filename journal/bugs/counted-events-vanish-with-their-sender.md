# Events that are given up are not always marked

State: fixed

Found by an independent tester, and a review of the manual.

**How it showed.** Counts fell back, and were complete, in three cases: a client had a short `Config.Timeout`; a client or gateway was stopped while a shard refused its events; or its token was revoked. `Close` also returned nil after it had given an event up.

**Cause.** Only the sender marked an event. It applied the caller's timeout to that command, so the reply never came in time and later marks waited for ever. `Close` stopped the marking at once, and looked only at what was still unsaved. A primary forgot a counted event after 40 s, with no trace.

**Fix.** A primary logs the mark itself when the event of a check that saves after has been counted for 40 s and the shard lacks its ID (`host/pendingmarks.go`). It goes on counting the event until the mark has committed, and a successor takes that duty over. The client's marks ignore `Config.Timeout`. `Close` gives up what is left, waits up to 2 s for the marks, and returns an error for either.

**A wrong guess.** At first a successor marked every event that it was handed and that stayed unsaved, since a needless mark seemed harmless. But it lasts until a repair, and a transfer also holds plain writes whose callers know that they failed. A transfer says which events need no mark.

**What remains.** If the primary and the sender both fail, nobody knows the event. [Revoking the sender's token](a-revocation-loses-pending-events-without-a-flag.md) counts as such a failure. And a primary that runs out of memory for such events [forgets the oldest](dropped-events-of-a-dead-sender.md).

**Test.** `TestAPendingEventIsMarkedOnceItIsTooLateToSave`, `TestAGivenUpEventIsMarkedUnderAShortTimeout` and `TestCloseMarksAndReportsWhatItGivesUp` in `transport`.

**Cost.** `Close` may take 12 s. An event whose sender died before the reply is marked too, with no log line.

**Since a check became [one operation](../one-operation.md),** primaries no longer mark. Only flagged answers count such an event (`TestTheLogOwnsPendingEvents` in the simulator), and it can again vanish with its sender, which was told `unknown`.

**It came back, and was fixed again.** An independent tester had ten refused attempts counted, and killed their gateway. 55 s later the card had 0, trusted. A copy now makes a [deposit](../deposits.md) of each hint before it expires, so the primary saves or marks the event.
Hints that were dropped for want of memory are marked by their entities and periods, if one of their senders is gone by then. `TestRefusedEventsOfADeadSenderAreSavedOrMarked` in the simulator and `TestDroppedHintsAreMarkedOnceTheirSenderIsGone` in `replicaset` show both.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
