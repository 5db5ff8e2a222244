# A backup fails on a slow store, and a restore's second run on starting nodes

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A backup failed with "context canceled" when S3 took 11 s for one file. A restore that was run again while its nodes restarted said to empty their directories.

**Cause.** The timer for a node's silence ran during uploads. The restore took any failure to read the map for another cluster.

**Fix.** The timer stops during writes to the store. The restore asks for the map for up to 30 s, and then reports that failure.

**Test.** `TestADownloadWaitsForASlowStore` in `internal/tools/backup`, and `TestARestoreThatIsRunAgainWaitsForItsNodes` in `internal/proof/e2e`.

**Cost.** None.
