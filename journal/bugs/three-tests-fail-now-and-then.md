# Three tests of real processes fail now and then

State: fixed

Found by CI, and traced by an independent tester. The product gave no wrong answer in any of them.

| test | failed | cause | fix |
| --- | --- | --- | --- |
| `TestAJudgedLoadThroughARecoveryThatLosesWrites` | 9 of 622 | Its gateway still held the event of an earlier check, and rightly saved that in the recovered cluster. The judge had dropped that call, and said that the event was never sent. | The test kills the gateway together with the lost nodes. With the gateway paused to widen the race, 14 of 18 runs failed before, and none after. |
| `TestANodeAmongAnOldReleaseServesNothingAndCanBeRolledBack` | 5 of 85 | The node logs that its peers are too old before it has finished starting, and the test then asked for its map. | The test waits for the map. |
| `TestAJudgedLoadThroughHandoversChangesOfFieldsErasuresAndARestore` | 1 of 13, on crowded CPUs | A retry with another amount got `unknown` and not `id_conflict`. A client says that if it sent the write twice and lacks the first reply. This is inferred, since the record kept only an error's code. | The record keeps the message, and the judge prints it. It accepts that `unknown` only if the message says that the second try met the conflict. |

Accepting any `unknown` near a change of the schema or an erasure would have been simpler, but would excuse a shard that took the altered event.

**Test.** `TestAnAlteredRetryIsUnknownOnlyIfItsSecondTryMetTheConflict` has the judge's new case, and three that it still refuses.

**Cost.** Records of `lately verify` are a little larger.
