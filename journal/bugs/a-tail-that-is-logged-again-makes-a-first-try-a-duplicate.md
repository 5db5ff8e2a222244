# A check's only try was told `duplicate`

State: fixed

**Found by** the simulator, in a seed that first ran under rules 8. The cause is in release 1bcdac62 too.

**Cause.** After a failed entry, a primary logs its whole tail again. That saved an update which was still waiting for its round. The round's entry then found the ID, and wasn't marked as sent again, so the shard didn't look whose work that was. The count was right.

**Fix.** A round marks its writes as sent again if the primary has logged its tail since their admission, as it already did after a change of the epoch.

**Test.** `TestSeedsWithDatagrams`, whose seed 1000000000060 failed.

**Cost.** None.
