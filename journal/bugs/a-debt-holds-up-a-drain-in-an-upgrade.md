# A drain never ended while the cluster had rules 7

State: fixed, before any release

**Found by** an independent tester, who left one node on the seventh release, sent one event that was half a second too late, and drained its primary.

**Cause.** A drain waits until its node has no [debts](../debts.md). Before rules 8, a node passes those on only in its reports, and no message tells it that they were marked.

**Fix.** Under those rules, a drain waits for a debt only for 40 seconds, in which the next primary settles what it was given. The node still keeps the debt.

**Test.** `TestANodeIsDrainedUnderRules7ThoughItHasRefusedAnEvent`, in the simulator.

**Cost.** Such a debt is marked once more when the cluster has rules 8, even if a repair has covered it meanwhile.
