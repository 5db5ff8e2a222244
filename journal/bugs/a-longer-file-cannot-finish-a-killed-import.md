# A longer file can't finish a killed import whose rows have equal times

State: fixed

Found by an independent tester.

**How it showed.** An import of 300,000 rows, 97 to each time, was killed. Once the IDs were forgotten, the same file with more rows at its end was refused: "it can't tell which rows are new". Nothing counted twice.

**Cause.** A chunk can end between two updates of one time, so the shard's last span held only some rows of its last time. The importer tried two orders to match that span.
In order of time, the appended rows got among the first. In the files' order, the unsent rows of the last time did. The shard's plan could have decided, but was used only for exactly the same updates.

**Fix.** The importer also tries the order in which the rows were really sent: those of each interrupted import by time, and then the appended ones. It keeps that order for the rest of the span, so a second kill can be resumed too.
It also follows an interrupted import's plan over just that import's rows, which a longer file needs beside live events.

Ending chunks only between two times was rejected. A file of dates has a whole day at one time, and it wouldn't help an import that was killed already.

**Test.** `TestALongerFileFinishesAKilledImportWhoseRowsHaveEqualTimes` and `TestALongerFileFinishesAKilledImportBesideLiveEvents` in `internal/tools/backfill`.
