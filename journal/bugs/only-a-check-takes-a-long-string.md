# Only a check takes an overlong string

State: open

Found by an independent tester.

**How it shows.** A check saved an event with a string of 2,000 bytes for its other entities. A repair from the true export was refused, and with `--skip-bad-rows` it removed the event. Replay refused it, and the stream after a restore made it a dead letter.

**Cause.** `builder.value` (`internal/ingest/values.go`) is strict, and only a check encodes an event without its long fields.

**Lead for a fix,** untried. Keep such a row in every reader, and encode it as a check does.

**Test.** `TestKnownAFileMayHoldWhatACheckHasSaved` in `internal/proof/e2e`.
