# A check without a time crashes the node or the gateway that runs it

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A value had `over`, and its `member` was a derived field that reads `time` and can be null. A check with `save: no` and no time panicked with an index out of range.
The Python client tried its next address, and two of three nodes were dead within 76 checks. A `read` token was enough.

**Cause.** The client derives an event's fields by its own clock to plan the check, and again by the shard's clock to compute it. The first time the member was absent, so it asked nobody.
The second time it was there, so it reduced answers that it didn't have. The panic ended the process, since any panic in the client did: one under its lock may leave shared state half changed.

**Fix.** A hop keeps the verdict with which its members were planned. The steps that plan, decode and compute a check change only that check's memory, so a panic in them now fails that check, and is logged with its trace.

**Test.** `TestEveryCheckThatParsesIsServedLikeItsQuestions` in `internal/wire/codec` draws schemas with every kind of field and object, and derived fields that turn null between the two clocks. It compares each value with the same plain question.
Its first version passed without the fix: too few of its hops had a list and a member of the right type. `TestAPanicFailsOnlyItsCheck` in `internal/client` plants a panic in each step.

**Cost.** Up to four deferred calls for each check.
