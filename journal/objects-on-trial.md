# Which objects the `extend` right may fill

**The problem.** The right was meant to let an analyst try a feature and do nothing else. But it could fill, flag and declare complete any object that lacked history, and [a tester changed served answers with it](bugs/an-extend-token-changes-served-values.md) in four ways.

**The options.** None was timed, since they differ in what they protect and not in speed.

| Option | What it leaves open |
| --- | --- |
| Drop a fill's inputs at the times that the object doesn't lack | The token can still invent the past of a served set, and call a short counter complete. It was kept as a second guard. |
| Refuse an object that a served value reads | The manual says to fill an object *before* a check reads it, so an admin's new object is open just when it matters. Plain questions aren't in the schema at all. An analyst who adds a check and its object at once is stuck. |
| Allow an object that only shadow values read | The token can add such a value to any object. |
| Record which token added each object | An admin must add a new field or key, and the manual lets the analyst fill what comes with it. Tokens are also replaced. |
| **Record that an object is on trial** | An analyst's own check can be changed by that analyst, until an admin next applies a schema. |

**The choice.** `Schema.OnTrial` lists an object that the `extend` right has added, or that an admin has added together with a shadow value that reads it. An admin's version takes it off the list if a served value reads it, or its `keep` has changed.

**Where it is enforced.** A log entry doesn't say who sent it, so the primary judges a command as it admits it, by the schema that the shard has applied. Chunks and the mark that ends a fill name their version, and a shard refuses any other, so a change of the schema can't come between the two.
The first draft used the node's map for that. A shard can lag behind the map, and would then have applied an older version's command that nobody had judged.

**What remains.** A fill enters its times in the ledger, so that a later import can't count them twice in the filled object. The token can therefore make an admin's import ask for `--disjoint` or `--force`. That is a refusal which names its cure, and no wrong answer.
