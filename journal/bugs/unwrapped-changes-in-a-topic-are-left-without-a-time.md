# After an upgrade, no mapping counts the unwrapped changes that have only their record's time

State: fixed

Found by an independent tester.

**Steps.**

1. Take a table with no time column, whose connector unwraps its changes with `add.fields` set to `op`, as the manual of 18b4357 advises: `{"id": "e1", "card": "c", "amount": 1, "__op": "c"}`.
2. Run a consumer of 18b4357 with `--rename kafka:timestamp=time --dead-letter dead`. Send ten inserts, which count. Stop it, and send ten more.
3. Start the new consumer with the same flags. It stops, and advises `--rename __source_ts_ms=time`.
4. Add `source.ts_ms` to the connector's `add.fields`, send ten more, and follow that advice.

**Expected.** 30, or an upgrade step which says to correct the connector first, and to let the old consumer read all earlier records.

**Seen.** The card counts 20, incomplete, in 2 of 2 runs. The ten records of step 2 are dead letters, "time: is missing", and the table has no time for a repair either.
With the old consumer in step 3, they count. Nothing is answered wrongly.

The [fix of records' timestamps](a-records-timestamp-doubles-unwrapped-changes.md) caused this.

**Cause.** `checkEnvelopeUnused` (`internal/ingest/changes.go`) refuses the record's timestamp even if the record has no other time. The changelog's upgrade step names only the consumer's flag,
and names `source.ts_ms`, which in an unwrapped record is `__source_ts_ms`.

**Fix.** The changelog's upgrade step gives the order: correct the connector, let the old consumer read what is in the topic, and then change the flag. The refusal stays, since such a record
that is sent again gets a new time, and counts twice. The steps above still end with dead letters, flagged. An operator who has missed that order can read the backlog
with [`--verbatim time`](events-shaped-like-changes-have-no-time.md), which the refusal names.
