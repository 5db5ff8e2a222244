# A backup with another backup's files passes the check

State: fixed

Found by a code review.

**How it showed.** A copy of Tuesday's backup over Monday's broke off. `--check` passed, and the restore undid erasures and imports that its steps didn't ask for again.

**Cause.** A shard's file names only its cluster and its shard, and the manifest named no file.

**Fix.** The manifest has each file's SHA-256. For an earlier release's backup, the check compares the total size, which misses a file of the very same size. A new backup's directory is also synced into its parent.

**Test.** `TestCheckRefusesAnotherBackupsShard`. The sync has none.

**Cost.** A backup, a check and a restore hash what they read.
