# A set still finds an erased member

State: open

Found by a review of the code.

**How it shows.** A shop is erased everywhere. A question to a card's set with that shop as `member` still gives 1, until the set's `keep` has passed. So a reader who knows or guesses the key learns that the card paid there.

**Cause.** An erasure blanks the key in a set's list, and leaves its keyed hash, so that the set's count stays right.

**Fix.** None was tried yet. The erasure's search could replace the hash with one that no key gives, the same on every copy. A member that returns would then count twice in windows that span the erasure, so those would need a flag.

**Test.** `TestKnownASetStillFindsAnErasedMember` in `internal/tools/backfill`.
