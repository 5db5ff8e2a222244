# An empty batch kept a Python or Java client from ever following a restore

State: fixed

Found by an independent tester.

**How it showed.** Two of three nodes were lost, and a backup was restored at their addresses while the third still ran. A service called `record([])`.
After that all its checks failed, even once the third node was stopped.

**Cause.** A node answers an empty batch with 200, and needs no shard for it. The client took that for proof that the old cluster worked beside the restore, and barred the restore for good.

**Fix.** An empty batch proves nothing: `Record.is_whole` in Python, and `Save.isWhole` in Java, which had the same fault.

**Siblings.** An event with no key, and a check whose key is missing or too long, were tried on a node with no majority. Each is `unavailable`, so none passes for proof.
A survivor that is a primary does answer checks for the half second that its lease lasts. If a tiny backup is restored within that time, the client has seen the two work side by side, and must be restarted.

**Tests.** `test_an_empty_batch_bars_no_restore` in Python, and `anEmptyBatchBarsNoRestore` in Java.

**Cost.** None.
