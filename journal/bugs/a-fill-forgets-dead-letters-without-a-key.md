# A fill forgets dead letters without a key

State: fixed

Found by an independent tester, who tried [the fix for filled objects](a-fill-inherits-only-a-counters-siblings.md).

**How it showed.** A stream has six events of one entity, and five are dead letters. A new object was filled from the topic's dump, with `--skip-bad-rows`. It counted 1, complete, in these cases:

| The dead letters | Cause | Fix |
| --- | --- | --- |
| lack the key's column | They left a lack and no span, and a filled object inherited only ambiguous lacks. | It inherits [the lacks of all that it needs](a-fill-forgets-a-lacked-value.md). If no object needed the key, a record with an undeclared value leaves a span for all entities. |
| have a null key, and the object's entity type is new | They left no span from which the new type could inherit. | They leave a span of `codec.LaterTypes` on the first shard. |
| are unreadable, their marked object is dropped, and another record then lacks a value | The mark relied on the dropped object's lack, which was pruned. | A shard [remembers pruned lacks](a-fill-forgets-expired-marks.md). |

Before a cluster's switch to version 6, a fill also couldn't mark the rows whose values are unknown, though it said that it did. Nor could an import or a repair.
All three are now refused until the switch if they have such a row. So is a fill that would have to inherit a lack, or another type's mark.

**Test.** `TestAFillIsFlaggedForADeadLetterUntilItsRepair`, `TestRowsWithUnknownValuesWaitForTheSwitch` and `TestAFillThatMustInheritWaitsForTheSwitch` in `internal/tools/backfill`.

**Cost.** One dead letter without a key flags its time for all entities of a filled object, until a repair or an `--absent` that explains it. Every fill asks each shard once more.

`TestAFillThatMustInheritWaitsForTheSwitch` and `TestRowsWithUnknownValuesWaitForTheSwitch` went with [the code that served an older release](../serving-only-the-last-release.md).
