# A running consumer leaves a live cluster for another at one of its addresses

State: fixed

Found by an independent tester.

**Steps.**

1. Start the nodes n0, n1 and n2, and a consumer with all three in `--addr`. Send ten records of one card, and take a backup.
2. Add n3. Drain, stop and remove n0.
3. Start a new node at n0's address, and restore the backup there, as a test.
4. Add a field to the live cluster's schema, which makes the consumer connect again. Send ten more records.

**Expected.** The live cluster, which answers at two of the three addresses, counts 20.

**Seen.** The consumer goes over to the test, which counts 20, and logs only its usual lines with another group name. The live cluster stays at 10 with a growing lag, which answers do show.
It shows in 2 of 2 runs. With nothing at the old address, the live cluster counts 20.

18b4357 has it too.

**Cause.** `connect` (`internal/tools/consume/run.go`) calls `Config.Dial` for each session with no binding to the cluster of the last one, so the first address that answers wins.

## Fix

The gateway's rule moved to `internal/cluster/home`, and the consumer uses it too. Each later session names the cluster of the first, and also tries the nodes of its last map.
It follows a restore only if that answers at most of its addresses, and its own cluster at none. The steps above passed on real processes.

**Test.** `TestARunningConsumerKeepsToItsClusterBesideATestRestore` and `TestARunningConsumerFeedsNoOtherClusterAtItsAddresses` in `internal/proof/e2e`. Both failed before.

**Cost.** A consumer must be restarted to feed a new cluster that is no restore.
