# Reductions take an abbreviation for its string

State: fixed

Found by an independent tester, in [the fix for long strings](a-long-string-hides-saved-events.md), before its release.

**How it showed.** Five payments had a device of 1,208 bytes with `Headless` in its middle. A count of the rows that contain that word was 0. So was the sum of the devices' attempts, with `over`. Both were trusted.

**Cause.** Expressions searched the stored abbreviation. `over` used it as a key, though an entity whose key is too long gets no events.

**Fix.** An abbreviation is recognised by its form. A test or function of a row that needs its middle gives an unknown value, and a value that goes over one is incomplete. Equality, and whatever the kept ends settle, has no flag.

**Test.** `TestOnlyWhatNeedsTheMiddleOfAnAbbreviationIsIncomplete`.

**Cost.** A shopper's long string flags such reductions while they read its row. So does a string that only imitates the form.
