# `give-up` waits for a dead joiner

State: fixed

Found by an independent tester.

**How it showed.** One node was given up while another, which was still receiving copies, was dead. Four shards kept two copies for good, though the status promised a rebuild.

**Cause.** The planner counted the node that was given up as silent, took the two for a mass outage, and so never replaced the second. The status counted only active nodes.

**Fix.** Both use one function, which counts only active nodes.

**Test.** `TestANodeThatIsBeingReplacedMakesNoMassOutage` in `internal/cluster/placement`.
