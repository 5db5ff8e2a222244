# A partial check that times out between two schemas says pending

State: fixed

Found by an independent tester's record check.

**Steps.** Send partial checks that save after, with timeouts of 5 to 30 ms and events that lack a field. Pause a node for 1.2 s, and then apply a schema that requires the field. Repeat that nine times.

**Seen,** for one or two events in each of 2 runs: `pending`, for an event that no primary had admitted. It was then rejected, with no log line and no mark, and its card stayed at 0, complete.

**Cause.** The shard refused the old schema, and the refresh brought the new one unconfirmed. The check was planned anew, and since that schema refuses the event, no query carried it.
At the timeout `checkHasEnded` began with `pending`, and found no verdict to lower that. Only a partial check got so far, since any other fails at its timeout.

**Fix.** With no verdict at all, the event is `unknown`. The tester's script then showed none among 17,520 pending events in four runs.

**Test.** `TestAPartialCheckThatTimesOutBetweenSchemasPromisesNothing` in `internal/client` failed before.

## A sibling: rejected, though it was saved

The same record check once had `OnResult` say `rejected` without `MayCount`, for a saved event that was sent again in a check while a new `require` arrived. The shards had refused it for its schema, and so never looked for its ID.
Such a result now has `MayCount`. That is also set for an event that was never saved, since a check's event gets no lookup. `TestAChecksEventThatANewSchemaRejectsMayHaveBeenSavedBefore` failed before.

That first fix missed an event of two entities, as the next record check showed once. One said `duplicate` and the other refused the schema, so the result named only the first in `saved_for`.
Any call's event that a new schema rejects now has `MayCount` if some entity had it already. `TestAResendThatANewSchemaRejectsMayCountBeyondItsDuplicates` failed before.
