# A deposit stays in its primary's zone

State: fixed

Found by an independent tester.

**How it showed.** Four nodes were in two zones, and one zone lost power. Attempts that had been `pending` and trusted were missing from trusted answers.

**Cause.** A client chose the secondary that replied first, and took every secondary to be in another zone.

**Fix.** It chooses among the secondaries in another zone than the primary's, or else on another machine. A nearer one serves only while those are known to be down.
Waiting for each commit instead would have flagged checks with short timeouts for as long as one node was down. If the zone fails then too, [the shard marks itself](../beyond-one-failure.md).

**Test.** `TestADepositLeavesItsPrimarysZone` in the simulator.

**Cost.** With two zones, such a shard's checks wait for a round trip to the other zone.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
