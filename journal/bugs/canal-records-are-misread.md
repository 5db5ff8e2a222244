# Canal's records are misread

State: open

Found by an independent tester.

**How it shows.** Of an insert with 20 rows, only the first counted. In a table with no column `id`, the batch's number became the ID, and five payments counted once.

**Cause.** The JSON reader (`internal/ingest/json.go`) ignores the other elements under `--flatten data.0`, and takes the envelope's `id`.

**Lead for a fix,** untried. Refuse a record of several rows, and never take an envelope's ID.

**Test.** `TestKnownNoRowOfACanalRecordIsDropped` in `internal/ingest`.
