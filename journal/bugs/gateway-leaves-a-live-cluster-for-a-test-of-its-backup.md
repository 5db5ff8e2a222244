# A gateway whose first nodes were replaced left its cluster for a test of its backup

State: fixed

**Found by** an independent tester. The three nodes in a gateway's `--addr` were replaced, and a backup was restored to the old machines as a test. The gateway was then cut off
from its cluster for 4 s.

**How it showed.** The gateway moved to the test for good. It acknowledged 50 events, and the cluster answered 0, complete.

**Cause.** A gateway took its cluster for gone if that answered at none of the configured addresses. Here that was always so, and one failed refresh was enough.

**Fix.** An address that the cluster has vacated doesn't count toward the majority that a restore needs, since the cluster's silence there says nothing. Vacated means that
the gateway's first map or its last has a node there, and the last has no active one. So it covers nodes that were removed, drained, declared dead or moved. The restore's own
map is held against the same list, because `--addr` may use other names for the machines.

**Tests.** `TestAGatewayIgnoresATestOfItsBackupAtAddressesThatItsClusterHasLeft`, on real processes. It removes a node. The other ways to vacate an address, and other names for one, have no test.

**Cost.** After a real restore to addresses that the cluster had left, a gateway must be restarted. It says so to callers whose token has no client yet.
