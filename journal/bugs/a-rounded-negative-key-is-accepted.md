# A negative key that a spreadsheet has rounded is accepted

State: fixed

Found by an independent tester.

**How it showed.** `-1.00123E+12` was saved as a key, so the true entity had a count of 0, complete. The positive form was refused.

**Cause.** The pattern for rounded numbers began with a digit.

**Fix.** It allows a minus sign.

**Test.** `TestABadRowNamesItsCauseAndSparesTheOthers` in `internal/ingest`.
