# A drain or a clean restart after a crash drops deposits

State: fixed

Found by an independent tester.

**How it showed.** A gateway and a primary crashed, and within 35 s the secondary with the deposits was drained or restarted. A minute later the card had 1 attempt of 10, trusted.

**Cause.** Deposits were only in memory, and were reported only once they were overdue. A copy that had moved away reported nothing.

**Fix.** A stopping node [keeps them on its disk](../beyond-one-failure.md). A copy that is stopping or moving away reports those of an earlier epoch after 2 s, and is deleted only afterwards.
That still failed in one of 30 seeds, where a handover followed the copy's dismissal. So a handover now names the voters that have yet to report, and the successor tells a dismissed one where to report. If one never does, the shard is marked.
Six random runs then had marks for events that live senders were about to save. So a primary takes such an early report only if it can save all of it, and a sender is absent.
A live sender was once told `duplicate` for the work of its own deposit. A write that follows a deposit now says that it may be a resend.

**Test.** `TestAHolderThatMovesAwayAfterACrashHandsItsDepositsOver` and `TestPendingEventsOutliveACleanStopOfAllTheirHolders` in the simulator.

**Cost.** A copy that moves just after an election is deleted up to 6 s later.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
