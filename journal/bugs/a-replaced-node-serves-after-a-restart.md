# A replaced node serves again after a restart

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** Replaced nodes read of the promotion and stopped, but had no route to the promoted cluster. They were restarted while the archive was down. They then saved events, and counted 40 of 80 as complete.

**Cause.** A node barred its directory only after it had reported its lost period, so that an interrupted report would be repeated. Until then nothing on disk recorded the promotion. Nodes that a recovery had given up did the same.

**Fix.** The node first saves its successor's map beside its own. A start that finds one only repeats the report.

**Test.** `TestAReplacedNodeThatCouldNotReportNeverServesAgain` in `internal/proof/e2e`.

**Cost.** The last release can't open such a directory, since it would ignore the saved map.
