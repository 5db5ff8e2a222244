# Two copies stand in for one primary at once

State: [a limit](../inherent-limits.md)

Found by an independent tester's record check, in two runs with kills and pauses.

**How it showed.** In one epoch of a shard, n1 answered a check that saves after for the primary, and n3 answered another. The design says that all clients ask the same secondary.
In a rerun, a gateway of the last release got one answer from n2, for a check that began 18 ms after the primary was killed. n1 gave the shard's other quorum answers, also to that gateway just before.
All 640 answers that stand-ins gave to checks that save after in that run had `may_miss_concurrent`.

**Cause.** All clients try the secondaries in one order (`Client.choose` in `internal/client/route.go`), but each moves on by itself when the first refuses a read, is silent, or is backed up.
The test shows it for one refusal. A record has no single attempts, so it doesn't say which of these happened in those runs.

**Effect.** Each stand-in counts only the attempts that reach it, so a burst may get a limit's worth through each. All those answers have `may_miss_concurrent` and every acknowledged write.
That is within the manual's bound, of another limit's worth for each further copy that answers.

**Not tried.** A client could wait for the first secondary, but its checks would then fail while another copy can answer them. Clients can't agree on a stand-in without something like the election that they are waiting for.

**Tests.** `TestClientsShareAStandInUntilItRefusesAndFlagEveryStandIn` in `internal/client`.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
