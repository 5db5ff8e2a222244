# Healthy nodes are taken for slow

State: open

Found by the project's benchmarks.

**How it shows.** 96 machines had 378 handovers in 90 s with no fault. Nodes with a quota of half a core had 32.

**Cause.** Not traced. `Host.judgeSpeed` (`internal/host/slow.go`) acts on seven late heartbeats, so one bad second is enough.

**Tried, and not kept.** Heartbeats have the same period as a quota, 100 ms, so all seven samples can fall into the same part of it. A period of 85 ms only lowered the test's handovers from 25 to 14. Requiring the slowness to last for some seconds would break the promise that a slow node hands over within one.

**Test.** `TestKnownNodesWithEqualCPUQuotasKeepTheirPrimaries` in `internal/proof/sim`, where every node is stopped for half of each 100 ms. The handovers in the large fleet have no test.
