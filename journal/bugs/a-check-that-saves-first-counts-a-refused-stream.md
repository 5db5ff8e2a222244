# A check that saved first counted a stream's refused batch

State: fixed

A check that saves first and has `exclude_event` is answered when its event is admitted, and the reply leaves when that has committed. All that it counts must be durable by then.
In a record of calls, one such answer had 40 events, and the primary's next read, 200 ms later, had 34. Seven of the 40 had come from a stream, and were saved only 5 seconds later.
That answer happened to be flagged for another reason. By the code it needn't have been. No answer was too low.

**Cause.** Checks count the batches of a stream that has caught up, like other admitted writes. The reply goes without its answer if an entry has failed meanwhile. But a stream's batch can also be refused by the shard when its entry
is applied: if the schema has changed, or if it doesn't go on from the shard's offsets. That entry has committed, so it counted as no failure.

**Fix.** Such an entry now voids the answers that are held or kept, as a failed one does. The client asks again, and the value is incomplete as `own_event`.
It has a count of its own, since the count of failed entries also makes a primary log its tail again.

**Cost.** With a change of the schema every 3 seconds beside a stream, 16 of 1,381 such checks got that flag.

Leaving streams out of those answers would spare that flag. But the check's own event may be in the stream's batch, and checks that save after share the same overlays.

**Test.** `TestAHeldAnswerIsDroppedIfTheShardRefusesAnUpdateAheadOfIt`. On real processes it showed once, with a change of the schema every second or two, and nodes that were short of CPU.
