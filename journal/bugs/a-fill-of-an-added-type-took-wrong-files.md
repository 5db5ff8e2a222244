# A fill of an added type took wrong files

State: fixed

An independent tester found it in release 1bcdac62, while the other fixes were made. An object was added to a type that wasn't in the first schema. An export with amounts in other units filled it, and gave 10 for 1,000, complete. For a type of the first schema the same file was refused.

**Cause.** An added type's ledger lacks the events from before it, so a fill passed spans with other values, with more rows or with no count. That held for all of the type's spans, for good.

**Fix.** Only the spans from before the type had all events are excused. That time is the gap of its first objects, or once those are filled, six minutes after the last span that a fill has made.

**Cost.** If a type's first fill brought nothing from its last six minutes, a later fill may ask for `--since` at the span in which the type was added.

**Tests.** `TestAFillOfAnAddedTypeIsHeldToTheEventsThatItHasCounted`.
