# A busy shard with a slow checkpoint can't be backed up

State: fixed

Found by a code review, and shown by an independent tester.

**How it showed.** The backup of a shard of 500 MB, on a disk of 35 MB/s and with 20 events a second, failed after 31 s. It said that the node could not be reached.

**Cause.** A node sent nothing until it had written a new checkpoint, and the command gave up after 10 s of silence. Each retry asked for a still newer checkpoint.

**Fix.** The node sends HTTP's `102 Processing` in each second in which it has written some of a checkpoint, and the command counts that as progress. The signs end once a checkpoint fails, so a backup beside a broken disk still fails.

**Test.** `TestABackupShowsProgressWhileItsCheckpointIsWritten` in `internal/eventloop`; `TestADownloadWaitsForANodeThatShowsProgress` in `internal/tools/backup`.

**Cost.** None.
