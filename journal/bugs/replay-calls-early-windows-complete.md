# Replay doesn't mark windows that start before its data

State: open

Found by a code review.

**How it shows.** A row whose window reaches back before the first event is short, and `lately_incomplete` is empty.

**Cause.** `player.play` (`internal/tools/replay/apply.go`) starts each shard empty and complete.

**Lead for a fix,** untried. List such values as incomplete.

**Test.** `TestKnownAWindowThatStartsBeforeTheDataIsIncomplete` in `internal/tools/replay`.
