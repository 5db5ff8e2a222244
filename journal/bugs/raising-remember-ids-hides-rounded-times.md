# After `remember_ids` was raised, an export with rounded times counted twice

State: fixed

**Found by** an independent tester.

**How it showed.** Eight live events were 12 minutes old when `remember_ids` went from 10 minutes to an hour. Their export, in whole seconds and without one field, was imported: 16 for 8, complete.

**Cause.** The importer inferred from the present `remember_ids` that a shard still had a span's IDs.

**Fix.** It asks the shard about each such row as if the row lay inside the span. The existing inspection then says whether that span's IDs are forgotten, so no message changed.

**Test.** `TestRoundedTimesAreNoticedAfterRememberIDsIsRaised` (`internal/tools/backfill`).

**Cost.** One more query for each 256 rows that lie just beside a span.
