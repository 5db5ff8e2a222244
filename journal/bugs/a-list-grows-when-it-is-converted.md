# A list grew when it was converted

State: fixed

A list's one spelling wrote `\b` and `\f` in six bytes each. So a list of 1,024 bytes became one of up to 3,064. A live event was converted once and taken. A replay converts a value again, found it too long, and flagged the set.

**Fix.** The spelling has the short escapes, so it is never longer than what was sent.

**Test.** `TestAListIsNeverLongerThanWhatWasSent`.
