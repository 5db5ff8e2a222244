# A legal batch can't be saved

State: open

Found by an independent tester.

**How it shows.** A call of 10,000 events fails if more than 32,768 of its updates go to one shard. Other callers' events that were gathered with it fail too.

**Cause.** `gather` (`internal/client/gather.go`) puts all of a call's updates for a shard into one command, whatever the limit in `internal/wire/codec/limits.go`.

**Lead for a fix,** untried. Split by entity type, which keeps each entity's order, and start a new batch before the open one passes the limit.

**Test.** `TestKnownTheLargestCallIsSavedOnOneShard` in `internal/proof/e2e`.
