# A pending event ends rejected, with no log line or flag

State: fixed

Found by an independent tester, and a review of the manual.

**How it showed.** An event got `pending`, and its retry was rejected: by a `require` rule that had just been added, or as too late after its primary had failed. An HTTP caller had long had its 200. Nothing was logged, and windows were complete.

**Cause.** `eventSave.finish` gave up only events whose result was `unknown`.

**Fix.** An admitted event is saved [ahead of a new schema](schema-change-drops-admitted-events.md). A primary doesn't call an event taken, and so a check doesn't call it pending, within 30 s of the limit of lateness or 2 s of the limit of earliness (`staysOnTime`). An event that a check has counted and that still ends rejected is logged and marked, except for entities that are erased or hold its ID. A standby does the same for the events that it takes over.

**Test.** `TestACountedEventThatEndsRejectedIsMarked` and `TestAnEventIsMarkedThoughANewSchemaRefusesIt` in `transport`, and `TestAnEventNearTheLimitsOfLatenessIsNotCalledTaken` in `host`. The judge of `lately verify` has lost its excuse for such events.

**Cost.** A check whose event is over four and a half minutes old gets `unknown`, which is 503 over HTTP, with good answers.
