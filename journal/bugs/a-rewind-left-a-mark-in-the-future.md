# A rewind left a shard's mark in the future

State: fixed

A review of the code and an independent tester found it in release 1bcdac62. Machines booted after a power cut with clocks a year ahead. After the rewind, `pending_lost` still ended a year later, so every window was flagged, and both printed cures were refused.

**Cause.** A rewind moved losses and lacks back to the present, and not the marks of lost pending events.

**Fix.** It moves those too, and the time at which the shard was last settled.

**Cost.** None. A mark of a single event that was itself stamped in the future stays at that time, and flags only its entity.

**Tests.** `TestARewindEndsTheMarkOfLostPendingEventsAtThePresent`.
