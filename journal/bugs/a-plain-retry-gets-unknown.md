# A plain retry can get `unknown`

State: fixed

Found by a code review.

**How it shows.** A caller's retry of a saved event gets `unknown` in place of `duplicate`, if the client had to send it again and has not heard from the shard lately. It counts once.

**Cause.** `RecentBatches` (`internal/store/resent.go`) remembers only the last 4,096 to 8,192 batches, so it can't rule out that this call's first try saved the event.

**Fix.** A shard remembers its batches for at least 15 s, which outlasts a failover, unless it saves over 262,144 updates in that time. Its reply says how long it remembers, and a client whose call is 3 s younger than that says `duplicate`.

**Wrong guess.** A longer memory alone passed the first test, and fixed nothing: a client that had seen no position still couldn't tell that its first try was within it. The test's shard now runs until it has forgotten some batches.

A call still gets `unknown` if the shard can't know: its copy has restarted since the first try, or the call has outlasted the memory. So does a Python or Java call that [needed a second try](a-first-send-gets-duplicate.md).

**Tests.** `TestARetryOnABusyShardGetsDuplicate` in `internal/transport`, and `TestAResentDuplicateIsUnknownIfItsCallMayBeOlderThanTheShardsMemory` in `internal/client`.

**Cost.** A check whose event gets such a reply takes one more round trip.
