# A record's timestamp is accepted as the time of unwrapped, CloudEvents and Maxwell changes, and a resend counts twice

State: open

Found by an independent tester.

**Steps.**

1. Start three nodes, and four consumers with `--rename kafka:timestamp=time --dead-letter dead`, one for each form: a row with `"__op": "c"`; a row with the header `__op`;
   Maxwell's insert, with `--flatten data`; and a CloudEvent with `"iodebeziumop": "c"`, with `--flatten data.after`.
2. Send ten inserts of one card to each topic.
3. After 10.5 minutes send the same values in new records, as a connector does after a restart.

**Expected.** The mapping is refused, as it is for Debezium's envelope and for Canal.

**Seen.** The mapping is taken, and each card answers 20, complete, with no dead letter, in 2 of 2 runs of all four forms. With the time from the row, each answers 10.

18b4357 has it too: the fix is incomplete.

**Cause.** `builder.checkEnvelopeUnused` (`internal/ingest/changes.go`) lists `TimestampColumn` only for Canal and for Debezium's envelope. The case of `__op` lacks it, and there is no case for a header, CloudEvents or Maxwell.
