# The status hid that a vouch and a repair were due

State: fixed

Found by an independent reviewer, in release a680ff8b.

**How it showed.** After a backup's restore or a planned move, the status had no note, while every past window was incomplete. The only command that printed the cure again was `lately vouch`, which can't be undone.

**Cause.** Nodes reported only whether a gap was still growing.

**Fix.** Each primary also reports whether it awaits a vouch, and the period that it has lost and that some object still keeps. The status names both commands.
The repair's period comes from the code that the tools use, which has moved to package `codec`. A period that cut a bucket would not be refused, and would leave answers incomplete.
Having `lately status` ask the shards instead would have needed the `admin` right.

**Test.** `TestAnOutdatedBackupIsReportedAndItsRestoreWaitsForTheOperatorsWord` in `internal/proof/e2e`.
