# An `extend` token changes what served values answer

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With only `read,extend`, a program unblocked a card in a table whose `keep` had once been raised, added a device to a served set, and flagged a card that lacked nothing.
With the plain commands, an analyst declared an admin's new counter complete from a sample, so that it gave 100 for 1,000, trusted. Another forgot `shadow: true`, and made every reply of a live check untrusted. The token could also record false notes of imports.

**Cause.** The right was granted by the kind of command: any fill's chunk, any mark, any job and any added value. Only the command line kept to the objects and times that lacked history.

**Fix.** The schema lists the objects that are [on trial](../objects-on-trial.md), and a primary admits this token's chunks and marks only for those. One table has every command and the rights that allow it.
From rules 8 on, a fill's update reaches an object only at a time that the object lacks. The token adds only shadow values to a check that exists, can't reorder its values, and records no job but a fill's note.

**Test.** `TestWhichCommandsEachRightAllows` and `TestTheExtendRightReachesOnlyObjectsOnTrial` in `internal/requests`, `TestWhichChangesTheExtendRightAllows` in `internal/schema`, `TestAFillsChunkReachesNoObjectThatLacksNothing` in `internal/tools/backfill`, and `TestAnAnalystShipsAFeatureAndNothingElse` on real nodes.

**Cost.** The right is narrower: an object that was added before the upgrade, or by an admin with no shadow value, needs an admin's fill. A primary reads the masks of this token's chunks once more.
