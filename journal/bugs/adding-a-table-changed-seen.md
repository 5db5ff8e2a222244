# Adding a table changed what `seen` counts

State: fixed

**Found by** an independent reader of the code.

A `seen` without `where` left out the events that only a table took, so that a block would be no sighting. But a table may take events that were there before. Adding `last_login`, with `where: {type: login}`,
stopped logins from counting in the account's `seen`, and so did dropping the last counter of logins later. The answers were trusted, and a replay with today's schema gave other values than the checks had got.

**Fix.** The rule is deleted. A row's event counts in a `seen` without `where`, as it does in every other object without one.

**Test.** `TestATableLeavesSeenAsItWas` in the engine.
