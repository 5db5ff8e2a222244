# The Python and Java clients shared their calls between a cluster and its restore

State: fixed

**Found by** an independent tester. A Python client had the addresses of four nodes. One was removed, and a backup was restored at its address, as a test.

**How it showed.** All 200 events of a card were acknowledged, and the cluster answered 150, complete. After a real restore, old nodes that started again got two calls in three.

**Cause.** `Lately-Store` was a hash of the secret, which every restore shares. The clients take turns among their addresses, and could not tell the two clusters apart.

**Fix.** The header names the cluster too, after a dot, and a node refuses any other name. An unfinished restore gives no name. Both clients note what each address last named,
and move as a gateway does: to a restore that is at more than half of their addresses while their cluster is at none, and never back. They have no map that would show which addresses the cluster has left.
Instead, a restore is barred for good once their own cluster has served a whole call after they saw it.

**Tests.** `test_store.py` and `StoreTest` in the clients, against scripted nodes, and `TestACallThatNamesAnotherStoreIsRefused` on real ones.

**Cost.** A client must be restarted after a restore that has half of its addresses or fewer, or that it saw beside the working cluster. The tester's second case has one address in three, so
the client refuses that restore, as a gateway would. With two in three it follows, and all 200 events reach the restore although an old node returns.

**What remains.** If a test of a backup has most of a client's addresses, and the cluster answers at none of the others from the moment that the client first sees the test, nothing tells it from a real restore.
