# A shadow value makes a stream's records take turns

State: fixed

Found by a review of the code, in release 1bcdac62.

**How it showed.** It was read in the code, and then shown by the test. A shadow value that read merchants made all of a merchant's records take turns, so past 64 in a fetch they were undecided.

**Cause.** A wave was cut by every entity that the check reads, whether for a served value or not.

**Fix.** Keys that only shadow values read end no wave. Where two records of a wave share one, their checks don't save the event for those types, and their shadow values are errors.

**Cost.** A shadow value of a busy entity is mostly missing from alerts.

**Test.** `TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel`.
