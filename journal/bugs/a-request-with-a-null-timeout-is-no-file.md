# A request's body with a null `timeout_ms` can't be imported

State: fixed

Found by reading sample files again in the forms that other programs write.

**How it showed.** A saved body of `POST /v1/events` whose `timeout_ms` was `null`, `500.0` or `"500"` was refused as "damaged or cut short", or for lack of an `id` column. Nothing was saved wrongly.

**Cause.** The reader skipped only plain digits there, by a pattern that was written twice.

**Fix.** One pattern, `timeoutPattern` in `internal/ingest/jsonfile.go`, takes these forms too. The value means nothing to a file.

**Siblings.** Some 300 such forms of CSV, of CSV and tab-separated text with backslashes, of change records and of requests showed no misread value.

**Test.** `TestFilesAsPeopleSaveThem` in `internal/ingest`.
