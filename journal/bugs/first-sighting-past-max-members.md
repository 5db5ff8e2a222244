# A first sighting after `max_members` is late and complete

State: fixed

Found by an independent tester.

**How it shows.** A full set dropped a member's first sighting. Once the overflow was older than `keep`, a later sighting was given as the first, complete.

**Cause.** The overflow's mark expires with `keep`, and `firstSeenGap` (`internal/engine/firstseen.go`) never looks at it.

**Fix.** A set with first sightings keeps its mark for as long as it has members, and a first sighting is incomplete unless the last refusal is over `keep` before it.
The sweep drops the mark only when no answer can depend on it, so copies agree, and entries apply as before. A repair that covers the refusal removes the mark.

**Wrong guess.** A note for each set looked necessary. But a note would outlive its entity, and can't be written while the entity's record is open.

**Test.** `TestAFirstSightingAfterAnOverflowIsIncomplete` in `internal/engine`.

**Cost.** The mark holds only the last refusal, so the members that were in the set before it are flagged too, for as long as they stay. A mark that an earlier release has swept is gone.
