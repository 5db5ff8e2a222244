# An alert over a list misses an earlier record of its partition

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A dispute of an account was followed by a payment with that account's card. Of 400 such payments, 4 to 11 got no alert. The manual also admitted that a member might count later records, which can hide an alert just as well.

**Cause.** A wave was cut by the keys of the check's first round. The members are known only from its answers.

**Fix.** Before a wave, the consumer reads its records' lists without saving, and ends the wave where one record updates another's member. If a list has gained a member by the time of the check, and the wave updates that member, the record is undecided. All 400 are now `met`.

**Cost.** One more check for each record, only for a check with `over`. Records that share a member which one of them updates take turns.

**Test.** `TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel`.
