# Two runs of one backup both succeed, and it can't be restored

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A job ran `lately backup` again while its first run was stalled. Both exited with 0, and `restore --check` found a checkpoint missing.

**Cause.** The second run took the first for abandoned, and deleted its objects. The first then overwrote the good manifest with one that named those.

**Fix.** Runs exclude each other with two marks, as `archive.BackupRun` describes. A run whose objects may have been deleted fails, and writes no manifest.

Looking for a manifest before writing one leaves a race. A conditional write would close that, but some S3 servers ignore the condition, and some file systems have no hard links. Never deleting would make each retry after a full disk fail too.

**Test.** `TestOfOverlappingBackupsAtMostOneSucceedsAndThatIsWhole` in `internal/archive` races three runs with seeded stalls.

**Cost.** About eight more requests. A run that dies within its last three requests leaves a location that later runs refuse.
