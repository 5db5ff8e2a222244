# A top-up took a returning ID for a resend

State: fixed

**Found** by reading, while deciding which records a [re-read of a topic](../reading-a-topic-again.md) must refuse. No release has it.

If an ID is made of a row's key and outcome, then failed, pending, failed gives two events one ID. Say that the third change is lost in a gap, and the first came a few minutes before that.
Files of just the gap's minutes have only the third. The shard knew its ID, so the top-up called it saved and ended the gap. The count was 2 for 3, and complete.

An import already refuses an update unless its files show the IDs that the row had before. The top-up had never switched that rule on.

**Fix.** A top-up has the import's rule. `TestATopUpTakesNoReturningIDForAResend` fails without it.
