# A revoked token can flag answers for two minutes

State: open

Found by a review of the code.

**How it shows.** For 2 minutes after its revocation, a token that could write can mark an event as missing that it never sent. That entity's answers are then incomplete until a repair.

**Cause.** Such a token [may still send marks](a-revocation-loses-pending-events-without-a-flag.md), so that its pending events aren't lost unflagged. A node can't tell which events were pending.

**Fix.** None was tried yet. A signed receipt with each `pending` would let a node take only true marks, at the cost of a longer answer. Simpler is a way to revoke a stolen token without those minutes.

**Test.** `TestKnownARevokedTokenFlagsACardThatItNeverWroteTo` in `internal/daemon`.
