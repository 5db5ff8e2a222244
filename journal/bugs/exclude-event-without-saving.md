# With `save: no`, `exclude_event` leaves nothing out

State: open

Found by an independent tester.

**How it shows.** A card's only payment was saved, and a check with `save: no` brought the same event. It got 1 earlier attempt, complete.

**Cause.** `encode` (`internal/client/plan.go`) sends the event's ID only if the check saves.

**Lead for a fix,** untried. Send it as replay does, so that the shard can flag the answer.

**Test.** `TestKnownACheckThatDoesNotSaveExcludesItsEvent` in `internal/proof/e2e`.
