# A plain retry can get `unknown`

State: open

Found by a code review.

**How it shows.** A caller's retry of a saved event gets `unknown` in place of `duplicate`, if the client had to send it again and has not heard from the shard lately. It counts once.

**Cause.** `RecentBatches` (`internal/store/resent.go`) remembers only the last 4,096 to 8,192 batches, so it can't rule out that this call's first try saved the event.

**Lead for a fix,** untried. Remember batches for as long as a client tries.

**Test.** `TestKnownARetryOnABusyShardGetsDuplicate` in `internal/transport`.
