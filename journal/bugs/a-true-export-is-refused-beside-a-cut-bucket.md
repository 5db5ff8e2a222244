# A true export is refused beside a cut bucket

State: fixed

Found by seed 197 of `TestAnyPathGivesTheRightNumber`, which fails at 18b4357 too.

**How it showed.** A repair from a true export was refused, for giving less to a set. Nothing was changed.

**Cause.** An earlier repair had cut through the set's bucket, and so left a wrong member there, with a doubt. The preview excuses the loss of such a member, but looked for the doubt only in its own period, and the doubt lay in the rest of the bucket.

**Fix.** It looks in the member's whole bucket too.

**Test.** `TestAWrongMemberThatACutRepairLeftIsNoShortfall`.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
