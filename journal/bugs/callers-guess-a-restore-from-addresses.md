# Callers guess from addresses whether a restore replaces their cluster

State: fixed

Found by two independent testers, in release de77b3aa.

**How it showed.** Two of a Python client's three addresses were reused for a test of a backup. While the third node restarted, the client moved to the test for good: the cluster had 10 of 50 acknowledged events, and called that complete. A gateway with the addresses of two regions made the opposite mistake. It never followed a real restore, which could have only half of them.

**Cause.** A caller took a restore for its cluster's replacement if that answered at most of its addresses. Two patches had narrowed the guess: gateways left out vacated addresses, and clients barred a restore that they had seen beside the cluster. But only the operator knows what a restore is for.

**Fix.** `lately restore --replace` has the catalog stamp `ReplacedAt` in the map, and `Lately-Store` carries it. A caller moves to a cluster with its own hash secret and a later stamp, at any one address, and to no other. The counting is deleted from all three implementations. A list of replaced IDs was rejected, since a second restore of one backup can't name the first. Having the replacement accept the old name was rejected too: a client of the last release would then write to both clusters.

**Test.** `TestAGatewayIgnoresAnUndeclaredRestoreAtAllOfItsAddresses` and `TestAGatewayFollowsAClusterThatIsRestoredAtItsAddresses` in `internal/daemon/httpapi`, Python's `test_store.py` and Java's `StoreTest`.

**Cost.** A runbook needs `--replace`, or else a restart of the callers. Moving to a rival recovery needs a restart too, since that was the same guess. Callers of the last release guess until they are upgraded.
