# A load refused Debezium's snapshot

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** `lately load` refused rows with the op `r`, and advised `--changes`, which it refuses too.

**Cause.** It had an import's default, which counts only inserts, and an import's advice.

**Fix.** A load takes a snapshot's rows. It refuses an update or a delete with advice that fits a load.

**Test.** `TestALoadTakesAConnectorsSnapshotAndNoChange` in `internal/ingest`.
