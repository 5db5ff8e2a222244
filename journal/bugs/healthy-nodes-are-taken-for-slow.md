# Healthy nodes are taken for slow

State: open

Found by the project's benchmarks.

**How it shows.** 96 machines had 378 handovers in 90 s with no fault. Nodes with a quota of half a core had 32.

**Cause.** Not traced. `Host.judgeSpeed` (`internal/host/slow.go`) acts on seven late heartbeats, so one bad second is enough.

**Lead for a fix,** untried. Require the slowness to last for some seconds.

**Test.** `TestKnownNodesWithEqualCPUQuotasKeepTheirPrimaries` in `internal/proof/sim`, where every node is stopped for half of each 100 ms. The handovers in the large fleet have no test.
