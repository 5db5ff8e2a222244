# A dead letter flags its entities for their whole windows

State: fixed

Found by a review of the code.

**How it showed.** A busy entity is in many answers, so [a few dead letters flag many](../marks-of-missing-events.md). The flag stayed even if the producer sent the record again, corrected.

**Cause.** A dead letter's mark named no event, so no save ended it.

**Fix.** [The mark names its event](../gaps.md#corrections), and ends when that is saved. While the event is missing, the flag is true.

**Test.** `TestACorrectedRecordEndsItsOwnFlagAndNoOther` in `internal/tools/backfill`.

**Cost.** Up to 4,096 marks of about 150 bytes on each shard.
