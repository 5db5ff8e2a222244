# A nested name rejects an event that doesn't need that field

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**How it showed.** Only payments' amounts were summed. Views with `cart.amount` were dead letters, so their count was 0 of 20, complete. After a field `country` was added for logins,
every payment with `billing.country` was a dead letter, or stopped the consumer.

**Cause.** `findDoubt` in `internal/ingest/json.go` asked whether any event needs the field, and not whether this one does.

**Fix.** It runs once the row is built, and rejects the record only if an object or a sighting would miss the field in this event. Files are read in the same way, so a repair keeps those events.

**Test.** `TestANamesakeRejectsOnlyAnEventThatNeedsTheField` in `internal/ingest`.
