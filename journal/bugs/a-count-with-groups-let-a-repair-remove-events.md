# A count with groups let a repair remove saved events

State: fixed

An independent tester found it in release 1bcdac62. A repair took an export that lacked saved events, removed those, and exited with 0. It needed a `{counter: {by: coupon}}`, or a count with `at`, on the entity. Without one it was refused.

**Cause.** A repair skips the ledger's count if a count object has every event, since the comparison of objects then finds what the files lack. It took any count for such an object.
But one with `by` leaves out the events that lack its field, and one with `at` those whose field has expired.

**Fix.** Only a count without groups stands in for the ledger.

**Cost.** A repair of such an entity may now ask for a wider export or for `--events`, as it does for an entity with no count.

**Tests.** `TestACountWithGroupsDoesNotVouchForARepairsFiles`.
