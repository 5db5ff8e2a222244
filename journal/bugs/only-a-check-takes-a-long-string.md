# Only a check takes an overlong string

State: fixed

Found by an independent tester.

**How it shows.** A check saved an event with a string of 2,000 bytes for its other entities. A repair from the true export was refused, and with `--skip-bad-rows` it removed the event. Replay refused it, and the stream after a restore made it a dead letter.

**Cause.** `builder.value` (`internal/ingest/values.go`) is strict, and only a check encodes an event without its long fields.

**Fix.** Every reader keeps the whole string, and the encoder leaves the event out of just those entities and objects that a check would, with the same fingerprint. A note or the log says so. Replay lists a value whose key is too long as incomplete, as the live check does.

**Siblings.** Parquet didn't copy values of over 8 KiB. It copies 4 MiB of them for each column in 512 rows, since a dictionary can put one huge value in every row. Past that, the row is bad.

**Test.** `TestAnOverlongStringIsKeptWholeInEveryFormat` in `internal/ingest`; `TestAnOverlongKeyLeavesTheOtherEntitiesTheirEvent` in `internal/tools/replay`; `TestAFileMayHoldWhatACheckHasSaved` and `TestAStreamTakesAnOverlongStringAndFlagsARenamedField` in `internal/proof/e2e`.

**Cost.** A file or a stream saves in part what `POST /v1/events` rejects.
