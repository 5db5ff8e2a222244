# An erasure lowered a large set's count twice

State: fixed

**Found by** the property test for objects on disk, in a set that was in memory on both copies. Its two copies had equal digests, and answered 136 and 139.

**How it showed.** A set had 3,000 expired members and 5 live ones when its `keep` was raised. An erasure with a past cutoff followed, before the sweep had reached the set.
That copy then answered -2,995, complete. A clock that is set back does the same as a raised `keep`.

**Cause.** A large set has a tree of members and a tree of counts. The first edit of a new era trims the counts whole, but each leaf of members only when it is next used.
A write trims its leaf first. The removal of a member didn't, so it subtracted members that the counts had already dropped. The digest covers the members, and not their counts.

**Fix.** The removal trims its leaf too.

**Tests.** `TestErasingAMemberThatExpiredBeforeKeepWasRaisedLowersNoCount` (`internal/engine`).
