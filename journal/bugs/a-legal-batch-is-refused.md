# A legal batch can't be saved

State: fixed

Found by an independent tester.

**How it shows.** A call of 10,000 events fails if more than 32,768 of its updates go to one shard. Other callers' events that were gathered with it fail too.

**Cause.** `gather` (`internal/client/gather.go`) puts all of a call's updates for a shard into one command, whatever the limit in `internal/wire/codec/limits.go`.

**Fix.** A call with more updates than one command may hold gets a command for each entity type in each shard. An open batch is sent first if the next call might take it past the limit. Chunks of history have a limit of their own that any call fits.

**Test.** `TestTheLargestCallIsSavedOnOneShard` in `internal/proof/e2e`.

**Cost.** Such a call is sorted, and shares no command with earlier calls.
