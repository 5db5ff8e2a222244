# A topic of change records left a table's rows stale

State: fixed

**Found by** an independent reader, who followed the first example of a topic in the page on tables.

Without `--changes`, a consumer skips updates, deletes and a snapshot's rows, since only an insert is a new payment. A blocklist that was fed by Debezium in that way got its inserts, and no unblock. Its rows were trusted, and the only sign was one line in the log.

**Fix.** Such a record is now ambiguous for the tables that may take it, and for no other object. It refuses a new stream, and flags those tables in an established one. `--changes insert` confirms the skip and ends the flag.
Counting all changes doesn't end it, since the skipped ones are still missing. A load with `--replace` does.

**Considered and dropped.** Stopping the consumer is simpler, but then adding a table to the schema could stop the topic of payments. Counting changes for tables alone needs an ID for each, which only the mapping can give.

**Cost.** A delete in Debezium's envelope has no row to judge. Unless `--set` rules the table out, it flags the table until `--changes insert` is given.

**Tests.** `TestASkippedChangeFlagsOnlyTheTablesThatMayNeedIt`, and `TestASkippedChangeOfARowFlagsItsTable` on real nodes.
