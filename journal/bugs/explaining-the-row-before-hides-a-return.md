# Explaining a missing row before hides a dropped return

State: fixed

Suspected by an independent tester, and shown by a review of the code.

**How it showed.** A stream's updates had no row before, and its answers were flagged for that. One row went from failed to pending and back. The operator added `--absent __before`, as the log advised. The flag ended, and the count was 2 of 3, complete.

**Cause.** Duplicates were [marked as possible returns](a-return-without-an-earlier-id-is-dropped.md) only once that setting was given. Until then the ambiguity's flag stood in for those marks, and the setting ended it for the past too.

**Fix.** An update without the row before is marked if it is a duplicate, with or without the setting. The result no longer depends on when the setting came.

**Test.** `TestAReturnStaysFlaggedOnceTheLackOfTheRowBeforeIsExplained` in `internal/tools/backfill`.

**Cost.** The entities of updates that were resent meanwhile stay flagged until a repair.
