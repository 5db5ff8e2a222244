# One silence lengthens a connection's patience for good

State: fixed

Found by a code review.

**How it shows.** After a write has been retried for a silence, all later writes on its connection get twice the time to reach the node, or more. Under steady load that never ends, so the client notices the node's next failure later. Only a unit test has shown it.

**Cause.** [The fix for slow links](slow-work-starts-again-for-ever.md) kept the allowance until the connection had no unacknowledged write at all (`internal/client/conn.go`).

**Fix.** The allowance ends once the writes that have met silence are acknowledged.

**Cost.** Steady large batches on a slow link are sent again more often. On a simulated link of 2 Mbit/s, with two or four callers and batches of 30 KB to 1 MB, five of eight cases took as long as before, and three took 15 to 22% longer. No call failed.

**Test.** `TestAWritesLongerPatienceEndsWithIt` in `internal/client`, which failed before.
