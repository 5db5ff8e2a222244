# A vouch closes a restore's gap without a stream that is newer than the backup

State: fixed

**Found by** an independent tester of [the first fix](a-restores-gap-closes-without-proof.md).

**How it showed.** A second stream began after the backup. After the restore its consumer was down, or was refused with its old flags. The operator ran `lately vouch`, the first stream closed the
gap alone, and a card counted 50 of 100, complete.

**Cause.** `lately vouch` meant two things: that the undone changes had been repeated, and that the cluster had every stream. An operator who thinks only of the first states the second too.

**Fix.** A plain vouch leaves the gap open. Streams close it only after `lately vouch --streams NAMES`, which is refused unless every shard has just those streams, each with `--carries-all-events`.
The shard notes up to which time they were named, so a later restore needs their names again. The way out without them is the gap's repair.

Refusing the vouch while a known stream is behind would not help: the gap waits for those anyway, and the missing stream is unknown. The second consumer's refusal stays, since the cluster can't tell
which of its events it has. Both of its cures leave answers right or flagged.

**Tests.** `TestStreamsCloseARestoresGapOnlyOnceAllAreNamed` in `internal/tools/backfill`, and `TestAStreamCatchesUpAfterARestore` in `internal/proof/e2e`.

**Cost.** A restore that relies on streams needs the flag. Rules 4: a byte in the command, and a time in a shard's snapshot.
