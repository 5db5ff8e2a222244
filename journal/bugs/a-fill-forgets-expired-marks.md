# A fill that reaches further back forgets expired marks

State: fixed

Found by a review of the code.

**How it showed.** A counter kept 10 minutes, and one of a card's two payments was a dead letter. Two hours later its `keep` was raised to a day, and it was filled from an export without that payment.
It counted 1, complete. So did a new object that kept more than all others.

**Cause.** A shard dropped a mark once the longest window had passed it, and a lack once its own object's had. The ledger never forgets, so the fill was still proved.

**Fix.** The shard moves them to two lists that flag nothing (`internal/engine/expiredmarks.go`), and a filled object inherits from those too. A repair ends them, as does an erasure or an explanation where it ended the original.
To keep them in the live lists would have used up the room by which recent marks stay exact.

**Test.** The last five cases of `TestAFillIsFlaggedForADeadLetterUntilItsRepair` in `internal/tools/backfill`.

**Cost.** Up to 4,096 spans and 256 lacks on a shard, in two new sections of its snapshot. Past that, their periods flag all of the shard's entities in such a fill. What expired before the switch to version 6 is gone.
