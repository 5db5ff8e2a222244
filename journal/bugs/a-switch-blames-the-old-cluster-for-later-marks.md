# A sealed switch advised a repair of gaps that the old cluster never had

State: fixed, before any release

**Found by** `TestAJudgedSealedSwitch`, once in CI and in 9 of 60 runs on crowded cores.

**Cause.** `promote` names the gaps that the new cluster has inherited, but read them a second or two after the opening. By then nodes had given up the events of checks for one node alone, and marked them in the new region.
Their callers often saved them a moment later. The seal was not the cause: in 24 traced runs, no node of the old region marked an event.

**Fix.** It looks for unsaved events before it opens the cluster, and leaves them out of its advice if there were none. `lately status` lists later ones, as after any outage. A promotion that is run again still names all gaps.

**Test.** `TestAJudgedSealedSwitch`, unchanged.

**Cost.** One more reading of the ledgers while no region serves, which is given up after 10 seconds.
