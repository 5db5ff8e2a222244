# A change removed a row that its record didn't prove

State: fixed

**Found by** an independent tester, beside PostgreSQL and Debezium. The first two came with the removal of rows, and release 1bcdac62 has only the third.

**How it showed.** A table's answer was wrong, and trusted.

- With `message.key.columns`, the delete of an inactive row whose other columns were blank or defaults removed the card's active row.
- Without `REPLICA IDENTITY FULL`, so did any update of an inactive row.
- Without `--as-exported`, an update that left the `where` kept a loaded row whose key is padded in the stream.

**Cause.** If the row before showed nothing but the record's key, the decoder took that for the primary key, and removed the key's row whatever the `where` said. A key from `message.key.columns` gives the very same records.
In the third case the removal went to the padded key, and only a record that gave no event was flagged for that.

**Fix.** The guess is deleted. If the row before doesn't show whether it met the `where`, that entity's row is flagged, also where a blank or a stated default happens to meet it. `doubtAmbiguousRemovals` sees the removals of every change.

**Cost.** A table whose `where` tests a column of the row now needs `REPLICA IDENTITY FULL`, even if its key is the primary key. Without it, a delete, or an update whose new row misses the `where`, refuses a new stream and flags an established one.

**Tests.** `TestARemovalThatItsRecordDoesNotProveFlagsTheTable`. In `TestATableHasItsDatabasesRowsOrIsFlagged`, the form with only a primary key may now flag, and a new one with that key and whole rows may not.

**What remains.** Without a schema, a delete's value that is its column's default, and isn't blank, is believed, unless [the record shows that its key may have other rows](a-records-key-passed-for-the-primary-key.md).
