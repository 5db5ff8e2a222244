# Declaring an object filled skips the marks of other shards

State: fixed

Found by an independent tester.

**How it showed.** Three of a device's four payments were dead letters, from before the entity type `device` was added. After `POST /v1/import` and `POST /v1/filled`, its count was 1, complete.
So was a new maximum of the device, after `amount` had been ambiguous for the card. `lately import --only` flagged both.

**Cause.** Only that command gave each shard [the marks that an object inherits from other shards](a-fill-forgets-dead-letters-without-a-key.md).

**Fix.** The client's `MarkFilled`, which the route calls, does so too, by the same rule (`internal/wire/codec/unsaved.go`). Before the switch to version 6 no shard takes such marks. The command then refuses the fill, and this call refuses any object of an added type.

**Test.** `TestAnAddedTypeThatIsDeclaredFilledIsFlaggedForAnUnsavedEvent` in `internal/daemon/httpapi`, and `TestAnAddedTypeIsDeclaredFilledOnlyAfterTheSwitch` in `internal/transport`.

**Cost.** Two queries for each shard, and one more command where there is a mark. None of that was timed.

`TestAnAddedTypeIsDeclaredFilledOnlyAfterTheSwitch` went with [the code that served an older release](../serving-only-the-last-release.md).
