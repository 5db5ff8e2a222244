# Three results that didn't say what became of their events

State: fixed

Found by two independent testers.

**An event that was `rejected` as too early counted.** After five pauses of 2 s, 38 to 64 of 20,000 such events did. The primary admitted an event whatever its verdict, and the entry's later stamp made it timely.
A node now acknowledges such an event as too early without logging it. If it was admitted ahead of a large answer, or a secondary may have its deposit, the result has `may_count`.

**A check failed for an invalid `since`, and saved its event.** Only the shard's clock can judge the last minute past `keep`, and the event's other shards have saved it by then. So such a check no longer fails: that answer is incomplete, as in a named check.

**A true retry got `id_conflict`.** A type that was added in between had saved another event with that ID. The retry is now a `duplicate` if an older type says so, and the client marks the newer type's entity, which holds other values.

**Test.** `TestAnEventThatACheckCalledTooEarlyIsNeverLogged` in the simulator, `TestACheckThatHasSavedItsEventDoesNotFailForItsWindow` in `httpapi`, and `TestARetryIsADuplicateThoughANewTypeHoldsAConflictingEvent` in `transport`.

**Cost.** A check whose event is too early waits for the refusal of its deposits.
