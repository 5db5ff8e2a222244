# Copies differed after `max_members` was lowered

State: fixed

**Found by** the property test for objects on disk, in 4 of 600 seeds. In one of them the set was in memory on both copies.

**How it showed.** A set held more members than its new limit. A member came back just after it had expired. One copy counted it, and the other refused it and said so. Their digests differed from then on.

**Cause.** The edit in place updates any row that it finds, and a row stays for up to an eighth of `keep` past its expiry, unless the sweep comes first. Within the limit that does no harm.

**Fix.** A set with more rows than its limit takes the general path, which treats an expired row as absent.

**Tests.** `TestASetPastItsLoweredMaxMembersRefusesAnExpiredMemberThatIsNotSweptYet` (`internal/engine`).
