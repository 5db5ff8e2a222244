# A node's stall failed a big merchant's check as `hot_key`

State: fixed

**Found by** `TestLongStallsOfIdleNodesHoldNoCheckBack`, when a change of the elections drew its timing anew. Before that change it failed for 2 of 12 seeds, of which none was its own.

A node at a quarter of its capacity stalls for 100 ms. A check of a merchant with a third of all traffic then fails as `hot_key`, which a caller may take for a card tester's.

**Cause.** The node refuses a read whose time has passed, and said in that reply that its key is hot. A client takes such a refusal for an overload with large reads, in which a node cuts nothing. For the next second it blamed the key for every check that ran out of time.

**Fix.** A node that cuts nothing doesn't call the key of a late read hot. The story then passed for 24 of 24 seeds.

**Test.** `TestALateReadIsBlamedOnItsKeyOnlyWhileTheNodeCutsChecks`.
