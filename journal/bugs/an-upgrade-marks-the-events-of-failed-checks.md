# A rolling upgrade makes cards incomplete for the events of failed checks

State: fixed

Found by an independent tester, before the code was released.

**How it showed.** Nodes of 18b4357 refused the events of 30 checks that save first, with `exclude_event`. They were upgraded within 40 s. All 30 cards became incomplete, and nothing was logged.

**Cause.** [A transfer's bit](a-handover-marks-the-events-of-failed-checks.md) said that an update needs *no* mark. An old node never sets it, so its successor marked every update.

**Fix.** The bit says that an update needs a mark.

**Cost.** An event that an old node has handed over is marked only by its sender, as in 18b4357. So one whose sender is killed during the upgrade can still vanish with no flag.

**Test.** `TestEventsThatTheLastReleaseHandsOverFlagItsSuccessor` in `host`. Since a check became [one operation](../one-operation.md), a successor takes only a time from a transfer.

`TestEventsThatTheLastReleaseHandsOverFlagItsSuccessor` went with [the code that served an older release](../serving-only-the-last-release.md).
