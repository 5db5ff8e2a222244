# A failed entry forgot an event that was nearly too early

State: fixed

**What happened.** This is the twin of [the nearly late event](a-failed-entry-forgot-a-nearly-late-event.md), and was found by reading. A check's event was stamped 59 to 61 s ahead. The primary counted it, flagged that answer, and lost the entry.
When it led again, its answers lacked the event and had no flag.

**Cause.** The rule that keeps [rejected events from counting later](rejected-early-events-count-later.md) drew its line a second before the limit. Reads draw theirs a second after it.

**Fix.** Both now use the reads' line. An event that a check can have counted becomes a hint, and one that every check has called too early doesn't. The hint flags its entity until the sender's next try is applied, whatever its outcome.

**Test.** `TestAFailedEntrysEventThatIsNearlyTooEarlyFlagsItsEntityUntilItIsSaved`.
