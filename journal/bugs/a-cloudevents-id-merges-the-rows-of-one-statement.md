# Debezium's CloudEvents ID merges the rows of one MySQL statement

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Debezium's `CloudEventsConverter` makes a MySQL or MariaDB record's `id` of the server's name, the binlog's file and its position, which the rows of one binlog event share. Produce the 50 records of one
`INSERT` of 50 equal payments, which differ in `payment_id` and `iodebeziumrow`:

    {"id": "name:shop;file:mysql-bin.000003;pos:4015", "specversion": "1.0", "time": NOW, "iodebeziumop": "c", "iodebeziumrow": 7,
     "data": {"before": null, "after": {"payment_id": 7, "card": "c1", "merchant": "m1", "amount": 10}}}

Run `lately consume --flatten data.after --dead-letter dead`.

**Expected.** A count of 50, or a refusal that asks for `--id-from`, as for Canal's `id`.

**Seen,** in 3 of 3 runs. The count is 1, and complete, with no dead letter and no warning. Five rows with different amounts give 1, complete, and four dead letters. With a position for each row, the count is 50.
The form of the ID was read in Debezium's source, and no real connector was run.

**Cause.** The table's key is not named `id`, so the envelope's `id` fills the event's. `checkEnvelopeUnused` in `internal/ingest/changes.go` refuses that only for Canal.

**Fix.** A change record is refused if its whole ID has that form, whether it comes from the envelope or from the header `ce_id`. The refusal asks for `--id-from`.
It goes by the value, so that other connectors' records, whose IDs have other forms, are read as before. Those forms were not checked.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream` in `internal/ingest`, which also follows the cure.

**Cost.** A consumer with such a mapping stops, with nothing skipped. What it saved before needs a repair.
