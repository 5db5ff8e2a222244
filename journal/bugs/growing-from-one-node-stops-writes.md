# Growing from one node stops writes

State: fixed

Found by an independent tester.

**How it shows.** When a second node joins a cluster of one, each shard refuses events until its new copy votes. If the newcomer dies, that lasts for good, and `lately remove` is refused.

**Cause.** `refusal` (`internal/replicaset/propose.go`) takes one voter of two wanted for a recovered shard, which must not acknowledge on one disk. `whyNoWrites` (`internal/cluster/health/shard.go`) repeats the test.

**Fix.** Only a shard that has been recovered, and so has a lineage above 0, refuses writes for too few voters (`Epoch.TooFewVoters`, which the host and the status share). A shard whose second copy had begun to vote needs both nodes, as in any cluster of two.

**Taking a dead newcomer out.** `lately remove` refuses that until another node takes its place. Dropping it from the plan was tried, and [stranded shards](remove-strands-the-shards-of-a-dead-newcomer.md) in which it already voted.
The map can't show those, so the shards must be asked. `lately give-up` does that already: it takes the node out if no shard needs it, and otherwise names the shards that do. Nothing had pointed to it, so the refusal and the manual do.

**Tests.** `TestWritesGoOnWhileASingleNodeWaitsForASecond` in `internal/proof/sim`; `TestANodeThatDiedJoiningASingleOneIsTakenOutAsRemoveAdvises` and `TestANewcomerThatVotesIsNotGivenUp` in `internal/daemon`;
and `TestThePlannerKeepsThePlaceOfANodeThatDiedJoiningASingleOne` in `internal/cluster/placement`.

**Cost.** None: until its second copy votes, a shard saves on one disk, as it did before the join.
