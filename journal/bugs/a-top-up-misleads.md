# The status offered a top-up that was refused, and one that did nothing said "already saved"

State: fixed

**The offer** was found by a seeded test. A shard looked for repairs only within each of its gaps, and the command does so up to the end of the last gap of any shard. Now any repair that reaches past a gap's start rules the offer out.

**The report** was found by a tester who topped up a period that had no gap, with events that nobody had sent. The command compared nothing, and called every row already saved. It now counts none so, says why, and names `lately import`.
It still succeeds, since the second run of an interrupted top-up may find no gap, and has yet to remove erased keys.

**Tests.** `TestNoTopUpIsOfferedThatARepairBetweenTwoGapsRulesOut` and `TestATopUpOfAPeriodWithNoGapCallsNoEventSaved`.
