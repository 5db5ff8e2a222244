# An empty batch keeps a Python client from ever following a restore

State: open

Found by an independent tester.

**Steps.**

1. Start three nodes, and a Python client with their addresses. Make a few checks, and take a backup.
2. Kill two nodes. Start two new ones at their addresses, and restore the backup there. The third node still runs, with no majority.
3. Call `check`, which fails, and `record([])`, three times each.
4. Stop the third node, and call `check`.

**Expected.** The client follows the restore, since the old cluster could serve nothing.

**Seen.** All 8 checks fail, in 3 of 3 runs. Without the empty batches, all 8 succeed. Java has a like `isWhole`, and was not tried.

This is in new code: the client of 18b4357 keeps to no cluster, and was not run.

**Cause.** A node answers an empty batch with 200 and needs no shard for it. `Call.is_whole` (`clients/python/src/lately/_calls.py`) is true of no results, so `Store.note_working` bars the restore for good.
