# A recovery discards acknowledged events that the archive has

State: open

**Found by** a review of the code, in release 1bcdac62.

**How it shows.** A shard loses its majority, and its surviving copy is behind the archive. `lately recover` refuses, and prints a restore that keeps those events.
With `--accept-loss` it discards them, and flags their windows until a top-up or a repair.

**Cause.** Nothing replays the archive into a survivor.

**Fix.** None has been built. [Four designs](../the-plan-of-a-recovery.md#why-there-is-no-replay) were thought through.

**Test.** `TestKnownARecoveryDiscardsAnEventThatTheArchiveHas`.
