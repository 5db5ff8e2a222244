# Renaming a check crashes the nodes that serve it

State: fixed

Found by an independent tester.

**How it showed.** Callers ran a named check with `save: after` against the nodes' own HTTP ports, and `lately schema apply` renamed it. Nodes panicked with `index out of range`, often two of three. Declaring a field that the callers' values didn't fit did the same.

**Cause.** One entity had been answered under the old schema, and another shard said that the schema had changed. Planning the check again dropped its answers, and then failed before it had touched the plan. So the check ended with queries that pointed at answers which were gone. A first plan that failed had the same flaw in a quieter form: it kept the queries and refusals of whichever call had last used that pooled plan.

**Fix.** `planNamed` empties the plan together with the answers. The event of such a check is `unknown`, as it is after any new plan that refuses it, and the client goes on saving it. Skipping only the step that panicked would have left three other readers of the stale plan.

**Test.** `TestANodesHalfAnsweredCheckFailsIfTheNextSchemaRefusesIt` in `internal/client` panics without the fix.

**Cost.** None.

**The class.** This crash and [a gateway's](a-reset-in-a-body-crashes-a-gateway.md) were both stale or recycled state. Builds with the race detector now overwrite the request path's buffers and plans as they go back to a pool (`internal/poison`). `TestAJudgedLoadWhileChecksComeAndGoAndCallersHangUp` renames and removes checks under a judged load while other callers reset their connections at random, and CI also runs it on such a build. Neither found a further bug.
