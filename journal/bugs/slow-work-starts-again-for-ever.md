# Slow work starts again for ever

State: open

Found by an independent tester.

**How it shows.** A large batch on a slow link was sent again without end. A busy shard of 500 MB on a disk of 35 MB/s could not be backed up.

**Cause.** `sendTime` (`internal/client/silence.go`) assumes 40 Mbit/s, so the client drops a working connection as silent. `download` (`internal/tools/backup/create.go`) gives up after 10 s of silence, and a node sends nothing until it has written a new checkpoint.

**Lead for a fix,** untried. Double the allowance after each such drop. Have the node show progress while it writes.

**Test.** `TestKnownALargeBatchCrossesASlowLink` in `internal/transport`.
