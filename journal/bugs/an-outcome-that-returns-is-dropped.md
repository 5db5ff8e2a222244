# An outcome that returns is dropped with no flag

State: open

Found by an independent tester.

**How it shows.** Under `--changes insert,update --id-from after.id,after.outcome`, a row goes from failed to pending and back to failed. The count is 2 of 3, complete, with no dead letter.

**Cause.** The last update's ID differs from that of the row before it, so it is sent as an event. But it has the first event's ID, and the shard takes it for a repeat.

**Fix.** None was tried yet. The consumer could report such an update as [ambiguous](../ambiguous-records.md) when a shard already has its ID. It must tell that from a record that is read or produced again, which takes its place in the source's log. Until then, add `source.lsn` to `--id-from`, and give `--uncompared source.lsn`.

**Test.** `TestKnownAnOutcomeThatReturnsIsDroppedUnflagged` in `internal/proof/e2e`.
