# A time field as a key or a member makes its whole check vanish

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** `schema apply` succeeded, and every call then got 404: `the schema has no check "payment"; it has payment`. One added shadow value did that to a live check.

**Cause.** The codec encodes each value once, as a question with the stand-in key "0" and the member 0. Neither is a time, so the question was refused, and the codec left the check out without a word.

**Fix.** The stand-in has the field's type. A check that can't be encoded keeps its error, and `schema apply` refuses a schema that has one, so a later slip of this kind can't reach callers.

**Test.** `TestEveryCheckThatParsesIsServedLikeItsQuestions` in `internal/wire/codec`, which failed at its second seed without the fix.

**Cost.** `schema apply` encodes every check once more.
