# A minority of wrong clocks is trusted while other nodes are down

State: open

Found by a review of the code.

**How it shows.** Only the simulator has shown it. Answers are for the wrong window, with no flag, in two cases:

- A cluster of five starts without the zone that has three nodes, and both other clocks are a day ahead.
- One node of three is down, and the primary's clock is slewed ahead, without a step.

**Cause.** Both are rules of `internal/replicaset/clock.go` that keep shards serving. A new process trusts its clock if all live witnesses agree and [the silent ones share a zone](two-wrong-clocks.md). And a slew moves the monotonic clock too, so [one against one is a tie](two-drifting-clocks-beat-the-right-ones.md) in which neither clock has stepped.

**Fix.** None was tried yet. Answers could be flagged, and expiry held back, while no majority confirms the clock. That would flag right answers after a start without the largest zone, so it needs a way for an operator to confirm the time.

**Test.** `TestKnownWrongClocksAreTrustedAtAStartWithoutOneZone` and `TestKnownASlewedClockIsTrustedBesideOneRightClock` in the simulator.
