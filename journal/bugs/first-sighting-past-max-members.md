# A first sighting after `max_members` is late and complete

State: open

Found by an independent tester.

**How it shows.** A full set dropped a member's first sighting. Once the overflow was older than `keep`, a later sighting was given as the first, complete.

**Cause.** The overflow's mark expires with `keep`, and `firstSeenGap` (`internal/engine/firstseen.go`) never looks at it.

**Lead for a fix,** untried. Keep the last overflow's time, and doubt a first sighting up to `keep` after it. That changes how entries apply.

**Test.** `TestKnownAFirstSightingAfterAnOverflowIsTrueOrIncomplete` in `internal/engine`.
