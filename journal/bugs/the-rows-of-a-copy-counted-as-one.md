# The rows of one COPY counted as one, and a moved row twice

State: fixed, but for a moved row whose two records reach different partitions of the topic

**Found by** an independent tester in release 1bcdac62, beside PostgreSQL and Debezium.

**How it showed.** Twenty equal payments of one `COPY` counted as one, with CloudEvents' own `id` or with `--id-from source.lsn`. And a payment of 100 counted as 200 after an update had moved it to another partition of its table.

**Cause.** The rows of a `COPY` share their place in the log, and only MySQL's form of such an ID was refused. For a move, Debezium sends a delete and an insert without the header of a changed key.

**Fix.** An ID is refused if all its parts only say where or when the change is in the log. An insert right after a delete of its own transaction is ambiguous for its entities, if its ID has several of the row's columns.
The manual's recipe takes the ID and the time from columns that don't change, so there a moved row is a duplicate, or late.

**Tests.** `TestAMappingThatMergesOrMovesEventsIsRefused` and `TestAnInsertAfterItsTransactionsDeleteMayBeAMovedRow`.
