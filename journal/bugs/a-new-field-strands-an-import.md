# An import that a new field interrupts can't be finished

State: fixed

Found by an independent tester.

**How it showed.** The rerun called the rows that had been sent bad, and offered `--skip-bad-rows`. That exited with 0, and those rows were missing for the entities that hadn't had them yet.

**Cause.** A fingerprint covers all of the schema's fields, so a row that has the new field no longer matched its own saved update. A row that conflicts on one shard is left out on all.

**Fix.** The note has the schema's version. A rerun reads the files as of that version, and goes on if they then give the note's checksums: fingerprints leave out newer fields, and newer entity types get nothing, since they need a fill anyway. Otherwise, as after a field was dropped, rows that conflict with an unfinished import are refused, also under `--skip-bad-rows`, and only a repair is offered. Excusing every conflict after a change of fields would have called a corrected file already saved.

**Test.** `TestAnImportThatAChangeOfFieldsInterrupts`.

**Cost.** Such a rerun reads the files twice, or three times if they have changed.
