# A renamed field silences alerts

State: fixed

Found by two independent testers, in release 1bcdac62.

**How it showed.** After a producer renamed `card_id`, the consumer flagged every card, but each check had a trusted null for the missing key, so a burst wrote nothing. After it renamed an `amount` that only the condition read, nothing was even flagged.

**Cause.** A check takes an absent field for one that the event doesn't have. Only the consumer knows that the record had no column for it, and it asked that only for the fields that objects need.

**Fix.** If a record lacks one of the condition's fields, and the mapping doesn't explain that, the consumer evaluates the condition again with the field unknown. If the result is then unknown, the record is undecided. An entity's own key counts only if some object lacks a value, since a login rightly has no card.
The first fix doubted only a null condition, and only beside an undeclared column. `coalesce` defeated it, and so did a field that was simply dropped.

**Cost.** A stream whose records rightly lack such a field needs `--absent`, which the alert and the log name.

**Test.** `TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel`.
