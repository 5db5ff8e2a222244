# A drain ends before its node's counted events are safe

State: fixed

Found by a review of the code, and reproduced by an independent tester.

**How it showed.** A shard was short of memory, and its primary counted and refused ten attempts. Their gateway died. The primary and the deposits' holder were drained within 6 s, and each was stopped after "Drained". The card had 0 attempts, trusted.

**Cause.** `lately drain` watched only the map. A node [goes on reporting such events](counted-attempts-vanish-when-copies-move.md) after its copy has gone, but a shard that can't save them marks them only after 35 s.

**Fix.** A node's status has `holds_unsaved_events`. `drain` and `remove` wait until none of their nodes has that. They don't wait for a node that is down, which counts as a failure like any other.
Whoever uses `--no-wait` has to watch that member too.

**Tests.** `TestADrainWaitsForTheUnsavedEventsOfItsNodes`, and `TestDrainedNodesMayBeSwitchedOffOnceTheyHoldNoUnsavedEvents` in the simulator.

**Cost.** A drain under load takes a few seconds longer, and about 35 if a shard refuses the events.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
