# A corrected record is refused, or leaves a flag

State: open

**Found by** independent testers, in release 1bcdac62. No answer is wrong, and a repair ends each flag. The causes weren't traced, and no fix has been tried.

| How it shows | Test |
| --- | --- |
| A bad field's correction is an `id_conflict` if an object was added since the first record, or if a check that saves after brings it. | `TestKnownABadFieldsCorrectionIsRefusedOnceAnObjectIsAdded` |
| If the correction comes first, the bad record is taken for a reused ID, and flags all of its entity's objects. | `TestKnownACorrectionThatComesBeforeItsBadFieldFlagsTheEntity` |
| The flag of an unreadable key, or of a database's update, outlasts the correction. | `TestKnownACorrectionLeavesTheFlagOfAnUnreadableKey` |
| A fill or a top-up refuses an export that has the corrected row. | `TestKnownAFillRefusesTheCorrectedRowOfABadField` |
