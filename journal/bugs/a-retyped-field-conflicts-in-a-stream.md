# A field that is declared again with another type makes a stream's true copy a conflict

State: fixed

**Found by** an independent tester.

**How it showed.** An event with the string `"12.50"` was saved live. The field was dropped, and declared again as a float. A retry over HTTP was a duplicate, but the stream's copy got
`id_conflict`, and a consumer without a dead-letter topic stopped at every start.

**Cause.** A shard compares a retry by the fields that it had then. The reader of files and streams converted the value to the new type first, so the old one was made from `12.5`.

**Fix.** For a name that had another type, the event carries the value as it was read, and each type converts that.

**Test.** `TestAFieldThatWasDeclaredAgainIsReadInItsEarlierTypeToo` in `internal/ingest`.

**Cost.** Such a field's value is read twice.
