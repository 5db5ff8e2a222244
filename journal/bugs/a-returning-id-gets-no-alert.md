# A record whose ID returns gets no alert, and with alerts every update looks like a return

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A row went failed, pending, failed. The third record's check was a trusted duplicate with one failure, so `failures >= 2` wrote nothing. And with `--check` and `--absent __before`, 50 of 50 healthy cards were flagged.

**Cause.** Returns were judged just before the stream's command, and so after the check. The mark came too late for the check, and the ID that the check had just saved looked like an earlier one.

**Fix.** A wave's returns are judged before its checks, and not again. The same order was wrong for records that the brokers had deleted unread: the shards heard of that loss only with the next command. They now hear of it before the checks.

**Cost.** One more question to some shards, for a wave that has updates of rows. If a consumer dies between a check and the stream's command, the next one may take such an update for a return, and flag it needlessly.

**Test.** `TestAlertsChangeNothingThatIsSavedAndAgreeWithAModel` and `TestARecordIsUndecidedIfTheOnesBeforeItWereDeletedUnread`.
