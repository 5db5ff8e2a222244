# With `save: no`, `exclude_event` leaves nothing out

State: fixed

Found by an independent tester.

**How it shows.** A card's only payment was saved, and a check with `save: no` brought the same event. It got 1 earlier attempt, complete.

**Cause.** `encode` (`internal/client/plan.go`) sends the event's ID only if the check saves.

**Fix.** Each query that excludes the event brings its ID. The answer is incomplete if the shard holds that ID, or has forgotten the IDs of the event's time. Sending the whole event, as replay does, would not do: with `save: no` it may lack fields, and would then pass for another event.

**Test.** `TestACheckThatDoesNotSaveExcludesItsEvent` and `TestAnUnsavedEventIsExcludedByItsIDAlone` in `internal/proof/e2e`. No test covers the forgotten IDs.

**Replay** with `--save no` kept the fault: a repeated event counted in its own `exclude_event` values, unmarked. A fixer found it in comparing a replay with a live cluster (165 rows of 3,000).
`planRow` in `internal/tools/replay/split.go` now brings the ID as a live check does. The test is `TestARepeatedEventThatIsExcludedWithoutSavingIsIncomplete`.

**Cost.** About 20 bytes in such a query. An event without an ID can't be recognised, and nothing is left out for it.
