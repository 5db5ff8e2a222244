# A record's key passed for the primary key

State: fixed where the record shows it; the rest is open

**Found by** an independent tester, beside PostgreSQL and Debezium. The delete was suspected from reading the code.

**How it showed.** All three lacked `REPLICA IDENTITY FULL`, and the table's answer was wrong and trusted.

- An update set the card to the very number that was the record's bare key, the row's `id`. The old card kept its row.
- With `message.key.columns`, an update of the card left the old card's row.
- The card was only a part of the primary key, and the records had no schema. The delete of an inactive row had the column's default, which met the `where`, so it removed the card's active row.

**Cause.** Debezium sends a change of the primary key as a delete and an insert, so the decoder took any field in the record's key to be unchanged. It took any column with a bare key's value for that key.

| Option | Verdict |
| --- | --- |
| Doubt every update without the row before, until the operator confirms the key | It refuses the commonest healthy table, whose key is its primary key. |
| Ask the shard whether the new key has a row, as an update that kept its key would have | A row may also have expired, or await its first load. And the answer would have to wait for the partition's queued updates. Not built. |
| Believe no bare key that another column equals | With small numbers, such as an account 1 with the level 1, healthy tables would be flagged by chance. |
| **Doubt the key only on a sign in the row** | Chosen. |

**Fix.** `ingest/primarykey.go`. A bare key proves a column only if each other column with that value has differed from the key in an earlier record. A key proves nothing in an envelope without the row before,
if a column outside it is named `id`, or is what `--id-from` names beside the place in the log. A delete whose `where` rests on a possible default flags its entity, on the same signs or if the record's key has further columns.

**Cost.** A table without whole rows whose primary key is the card, and which has a column `id` as well, needs `--verbatim kafka:key`. A table with whole rows, no schema, a `where` on a column and a longer primary key needs `--verbatim __before`.

**What remains.** A primary key under another name that the mapping doesn't mention, and unwrapped updates, which lack the row before even when all is well.
`TestKnownAnUpdateOfAKeyFromMessageKeyColumnsLeavesTheOldRow` shows the first. The second option above would notice most such updates, so a fix is possible.

**Test.** `TestARecordsKeyProvesNothingIfTheRowShowsAnotherPrimaryKey` in `internal/ingest`.
