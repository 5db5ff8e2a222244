# Shrinking under Helm deletes members that joined late

State: fixed

Found by an independent tester.

**How it showed.** A cluster was scaled from 3 to 6 and soon back. The job removed one node, Helm deleted three, and two thirds of the shards stayed degraded.

**Cause.** `lately remove --if-present` looked the names up once, before a drain that can take an hour.

**Fix.** It looks again after each removal, until none of the names is a member. A node can still join in the moment between the last look and its pod's deletion. It then has hardly any copies, and the status names it as silent.

**Test.** `TestRemoveIfPresentTakesOutANodeThatJoinsMeanwhile` in `cmd/lately`.
