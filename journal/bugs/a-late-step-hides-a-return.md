# A late step hides the return that follows it

State: fixed

Found by an independent tester.

**How it showed.** A payment went from failed to pending and back, and its connector was down for six minutes. The step to pending was late, and became a dead letter. The second failure was on time, and was dropped with no flag.

**Cause.** A return shows in [the order of two IDs](../returning-ids.md), and the shard never got the second. Likewise, a late step that was itself a return was dropped as a resend before anything judged it, so the next step looked like a resend too.

**Fix.** Even a single late step is marked as missing, under its ID. A duplicate whose earlier ID is missing in that way counts as a return. Late duplicates go to the shard like any others, and are judged on the way.

**Not built.** Marking every duplicate whose earlier ID the shard lacks is simpler. But under `--changes update` it would flag each event that a check has saved.

**Test.** `TestALateStepHidesNoReturn` in `internal/tools/backfill`.

**Cost.** One late update flags its entities until it is imported, unless IDs have the place in the log.
