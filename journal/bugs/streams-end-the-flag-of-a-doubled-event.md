# Streams end the flag of an event that counts twice

State: fixed

Found by an independent tester, before a release had it.

**How it showed.** A mirror brought a duplicate whose ID the shard had forgotten, so a card with two payments answered 3, flagged. The streams carried all events, and the operator had named them. Some minutes later the card answered 3, complete.
The flag of a first try whose retry a repair may have removed ended in the same way.

**Cause.** Both marks are spans of all of an entity's objects, as those of given-up events are. [Streams end such a span](../gaps.md#streams-that-end-gaps) once they have passed it, but reading on takes no event out.

**Fix.** The shard keeps those periods from the streams, as it does a dead letter's (`markPossibleRepeat`). The only other sources of such spans are senders, older consumers and folded marks.

**A cure that never came.** A given-up event that the shard knows by its ID keeps its flag if no stream brings it. The status went on saying that the streams would end it. It now prints the repair once they have passed the event.

**Test.** `TestADuplicateWithALaterTimeIsFlaggedIfAMirrorBringsItAgain` and `TestStreamsEndNoFlagOfAnEventThatMayCountTwice` in `internal/tools/backfill`, and `TestAGivenUpEventThatTheStreamsHavePassedIsListedForARepair` in `internal/engine`.

**Cost.** Given-up events of the same minutes need the repair too.
