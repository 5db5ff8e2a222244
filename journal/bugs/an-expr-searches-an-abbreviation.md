# An `expr` searched and cut a long string's abbreviation as if it were the whole

State: fixed

Found by two independent testers, in release 1bcdac62.

**How it showed.** The previous login's agent had 1,208 bytes, with `Headless` in its middle. `previous.agent contains 'Headless'` was false, and trusted. A table's row was alike. The same test in a reduction's `if` was flagged. A shopper chooses such strings.

**Cause.** The string functions looked for an abbreviation only in an operand that changes with each row. That stood in for "comes from a shard", and a field of an answer comes from a shard too.

**Fix.** An operand says whether it is stored, each answer's input is, and every step passes that on. Two siblings got the same test: `ip_prefix`, and an abbreviation that is searched *for* in an event's long string.

**Cost.** None for strings of under about 1,000 bytes, since the test begins with the length.

**Test.** `TestOnlyWhatNeedsTheMiddleOfAnAbbreviationIsIncomplete` in `internal/daemon/httpapi`.
