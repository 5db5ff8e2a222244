# Growing from one node stops writes

State: open

Found by an independent tester.

**How it shows.** When a second node joins a cluster of one, each shard refuses events until its new copy votes. If the newcomer dies, that lasts for good, and `lately remove` is refused.

**Cause.** `refusal` (`internal/host/propose.go`) takes one voter of two wanted for a recovered shard, which must not acknowledge on one disk. `whyNoWrites` (`internal/cluster/health/shard.go`) repeats the test.

**Lead for a fix,** untried. Refuse only if the epoch's lineage is above 0, and let a node that votes nowhere be drained.

**Test.** `TestKnownWritesGoOnIfASecondNodeDiesAsItJoins` in `internal/proof/e2e`.
