# A delete, a changed key or a TRUNCATE left a table's row

State: fixed

**Found by** independent testers in release 1bcdac62, first with written records and then beside PostgreSQL and Debezium. A review of the code found the changed key too.

**How it showed.** An unblocked card stayed blocked, trusted, in six ways.

- PostgreSQL's default delete has only the primary key. It failed the table's `where`, and excused the tombstone after it.
- With a serial primary key, the real connector writes 0 for the card. So the delete of card 7 unblocked card 0.
- An update that changed the card set the new row and left the old one.
- Canal's `TRUNCATE` was skipped as a marker.
- `ExtractNewRecordState` writes a delete as the JSON `null`. With `--tombstone` that blocked its card anew, and without it stopped a consumer of payments.
- With `--flatten after,before`, an update to null kept the value from before.

**Cause.** The decoder was built for events, where to skip a record is harmless. It checked a list of known mistakes, and believed whatever a delete said.

**Fix.** `judgeTables` sees every record, and has it set a row, remove a row, or flag the table. A removal is an update of its own, which feeds only that table. [The design](../following-a-database.md) has the rules of evidence.

**Cost.** An update that shows neither its old row nor a Kafka key with the table's key now refuses a new stream, and flags an established one. An import, a fill and a top-up refuse a change that removes a row.

**Tests.** `TestATableHasItsDatabasesRowsOrIsFlagged` compares thirteen configurations with a plain model. Also `TestWhatATableNeedsOfARecord`, `TestAFileCannotLeaveARowThatItsDatabaseHasRemoved`,
`TestEachFormOfATombstoneDeletesARowThatMayReturnInItsBatch`, and `TestRealDatabaseIsFollowedByTheManualsRecipes`.

**What remains.** A `TRUNCATE` for which the connector sends nothing. An update of the key, if `message.key.columns` names that and the replica identity doesn't. Without a schema, a key column whose default is a constant other than 0 is believed in a delete.
