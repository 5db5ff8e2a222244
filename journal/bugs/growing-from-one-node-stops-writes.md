# Growing from one node stops writes

State: fixed

Found by an independent tester.

**How it shows.** When a second node joins a cluster of one, each shard refuses events until its new copy votes. If the newcomer dies, that lasts for good, and `lately remove` is refused.

**Cause.** `refusal` (`internal/host/propose.go`) takes one voter of two wanted for a recovered shard, which must not acknowledge on one disk. `whyNoWrites` (`internal/cluster/health/shard.go`) repeats the test.

**Fix.** Only a shard that has been recovered, and so has a lineage above 0, refuses writes for too few voters (`Epoch.TooFewVoters`, which the host and the status share). Once a newcomer that never voted is declared dead, the planner keeps no place for it, and `lately remove` works. A shard whose second copy had begun to vote needs both nodes, as in any cluster of two.

**Test.** `TestWritesGoOnWhileASingleNodeWaitsForASecond` in `internal/proof/sim`; `TestNoPlaceIsKeptForANodeThatDiedJoiningASingleOne` in `internal/cluster/placement`.

**Cost.** None: until its second copy votes, a shard saves on one disk, as it did before the join.
