# Replay doesn't mark windows that start before its data

State: fixed

Found by a code review.

**How it shows.** A row whose window reaches back before the first event is short, and `lately_incomplete` is empty.

**Cause.** `player.play` (`internal/tools/replay/apply.go`) starts each shard empty and complete.

**Fix.** Replay notes the earliest arrival in its input, or the earliest time of an imported event, and lists a value as incomplete if its window starts before that.

That left out [nulls and first sightings](replay-calls-early-nulls-complete.md).

**Test.** `TestAWindowThatStartsBeforeTheDataIsIncomplete` in `internal/tools/replay`.

**Cost.** The rows of the first window are marked even if there really was nothing earlier.
