# A hop in a check that saves first lacks pending events

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A card's event with a device was called `pending`. The card's next check saved first, had no device, and summed over the card's devices. It listed the device and counted 0 for it, trusted: in 118 of 500 tries with slow disks on two nodes, and 1 of 500 with none.

**Cause.** Members' queries counted pending events only if the check saved after, or asked for a list again. It does that only if its own event counts in the hop.

**Fix.** They count them in every check that saves.

**Test.** `TestMembersCountPendingEventsInEveryCheckThatSaves` in `internal/client`. The tester's load then had 500 of 500 exact.

**Cost.** Three bytes in each such query, and a look at its shard's pending events.
