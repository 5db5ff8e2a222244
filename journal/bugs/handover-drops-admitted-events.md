# A handover drops admitted events

State: fixed

Found by an independent tester.

**How it showed.** With all nodes up and a primary moving, as after any restart, a gateway was killed just after it had replied `pending`. The event never counted.

**Cause.** `Copy.HandOver` named the successor at once, and the next round failed as `not_primary`. The successor was handed the events only to count them for 40 s.

**Fix.** The same gate as for [a schema change](schema-change-drops-admitted-events.md). The step that names a successor publishes that, and forces a last round, which the copy still logs. The handover ends once those entries are applied.

**Not done.** Letting the successor save what it is handed. That includes events that were never admitted, and ones whose callers were told `rejected`.

**Test.** `TestAHandoverSavesWhatItsPrimaryHasAdmitted` in the simulator.

**Cost.** A handover may wait for one more commit.
