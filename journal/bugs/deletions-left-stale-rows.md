# A tombstone or a database's delete left a table's row

State: fixed

Two kinds of deletion left a trusted row, and so a card that stayed blocked:

- A Kafka tombstone was skipped. By default, Debezium's unwrapped records have no other sign of a delete.
- A change record of a delete that didn't meet the table's `delete` set the row, like any other event.

**Fix.** `--tombstone` gives the value that a tombstone stands for, and it is then an ordinary event. Without that, a tombstone is [ambiguous](../ambiguous-records.md) for the tables that its topic may feed, unless its partition has shown a connector's delete.
A delete that would set a row is ambiguous too: it refuses a file or a new stream, and flags that row's entity in an established one.

**Considered and dropped.**

- **Deleting the key's row with no setting.** A topic of payments may have cards as keys too, and its tombstones would unblock them.
- **A tombstone with the record's timestamp, beside rows with the database's time.** A connector that lags stamps the deletion after a row that was inserted again, and the deletion would win. So `--tombstone` needs all times from outside the value.
- **Deleting the row for every database's delete.** A table of each card's last payment may be fed by a table of payments, where the delete of an old one means nothing for it.

**Cost.** A consumer that resumes exactly between Debezium's delete and its tombstone flags the table, until `--tombstone skip`.

**Tests.** `TestATombstoneFlagsOnlyTheTablesThatMayNeedIt`, `TestADeleteThatWouldSetARowIsAmbiguous`, and `TestATombstoneDeletesARowOrFlagsItsTable` on real nodes.
