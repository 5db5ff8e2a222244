# A late resend hides a rename from a stream without dead letters

State: fixed

Found by an independent tester.

**How it showed.** A producer resent a 6-minute-old event, and then 20 payments of 100 with `amt` for `amount`. The spend was 0, complete.

**Cause.** `encodeAll` stopped collecting lacks at the first rejection, since the feed would stop there. `dropResends` then found that rejection to be a duplicate, and the feed went on.

**Fix.** Lacks are collected for every record, in groups between rejections. Only those after a rejection that remains are dropped.

**Test.** `TestALateResendHidesNoLackFromAFeedWithoutDeadLetters`.

**Cost.** None measured.
