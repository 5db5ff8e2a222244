# Canal's records are misread

State: fixed

Found by an independent tester.

**How it shows.** Of an insert with 20 rows, only the first counted. In a table with no column `id`, the batch's number became the ID, and five payments counted once.

**Cause.** The JSON reader (`internal/ingest/json.go`) ignores the other elements under `--flatten data.0`, and takes the envelope's `id`.

**Fix.** A record of several rows is a bad row, or a dead letter whose period is incomplete. So is any record in which `--flatten` takes one element of a longer array. A mapping that takes Canal's outer `id` for the ID is refused, with the cure.

**Siblings.** The envelope's `type`, such as `INSERT`, could fill a field of that name, and Canal's `ts` is the time of sending. Both are refused too.

**Test.** `TestAChangeRecordMeansTheSameInAFileAndAStream` in `internal/ingest`; `TestCanalsMarkersAreSkippedAndARecordOfSeveralRowsIsFlagged` in `internal/proof/e2e`.

**Cost.** Canal's inserts of several rows stay unsupported: they need a repair from an export.
