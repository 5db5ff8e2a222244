# Beside a crash, the resend of a check's event with a long string was `rejected` without `may_count`, and counted

State: fixed

Found by an independent tester.

**How it showed.** Checks saved after, with a string of 2,000 bytes, and each event was sent to `/v1/events` at once. With a node killed six times,
45 of about 26,600 resends were `rejected` with no `may_count`, and every one of them counted.

**Cause.** The client [looked the ID up](resend-of-checks-event-is-rejected.md), and took its absence for proof. After a failover the lookup can come before the event,
which the check's node or a standby is still trying to save.

**Fix.** No lookup can rule that out, so an event that a check would accept is always rejected with `may_count`, and is not looked up (`Write.addLookups` in `internal/client`).

**Siblings.** An event that is invalid for a check too is still looked up, since only an earlier schema can have accepted it.

**Test.** `TestAResendThatOvertakesItsCheckMayCount` in `internal/proof/e2e`.

**Cost.** An event with an overlong string has `may_count` even if no check ever carried it. Its rejection takes no write.
