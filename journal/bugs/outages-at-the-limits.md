# Calls fail or wait for too long at the limits

State: open

**Found by** independent testers and a review of the code, in release 1bcdac62 unless a row says otherwise. No answer is wrong.

| How it shows | Cause | Test |
| --- | --- | --- |
| A bot of ten times the traffic fails 18 to 44% of honest checks in its first second on a shared core. Simulated nodes with a core each fail about a fifth in its first 250 ms. | Its events take the nodes' time until its clients hold them back. | `TestKnownABotsOnsetFailsOtherChecks` |
| A stall of 20 to 30 ms elects other primaries, also in an overload. Each shard then goes back once. | [Quick elections](../electing-at-once.md) can't tell a stall from a death. | `TestKnownAShortStallElectsOtherPrimaries` |
| One request of thousands of events for a costly entity holds its shard's other writes for up to 1.5 s. | [A client's batch is applied whole](../work-by-time.md#other-large-objects-under-a-bot). | `TestKnownOneHugeRequestHoldsItsShardsWrites` |
| During an upgrade, or if a failure interrupts a change of voters, writes wait for a secondary's load. | No [annex](../an-annex-for-new-entries.md) counts then. | `TestKnownUnderRules7WritesWaitForASecondarysLoad`, for the first |
| Checks fail for about 2.5 s once a firewall drops UDP. | A client dials only after all its channels have been silent, since eager dials once collapsed a fleet. [One earlier dial](../one-dial-for-a-firewall.md) cuts it to 0.75 s, at a price. | `TestKnownAFleetsChecksFailForASecondOnceDatagramsAreDropped` |
| A sealed region waits out its lease if its seals don't reach the standby. | [The design](../a-sealed-switch.md) learns of that only after the claim. | none: it takes two regions of real processes, and shows only as a duration |
| During an upgrade, a node that its shards have outgrown goes past its budget, and they refuse events. | It [sets nothing aside](an-outgrown-node-stops-a-mixed-cluster.md) under rules 7. | `TestKnownUnderRules7AnOutgrownNodeStopsWrites` |
| A node with half a core that restarts in a flood is not ready for 19 to over 40 s. This was seen while the eighth release was being made. | All nodes stay saturated after the flood, and a node is first ready only when all its copies are fresh at once. | none: the simulator has no garbage collector, which took the largest share |
