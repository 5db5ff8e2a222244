# Calls fail or wait for too long at the limits

State: open

**Found by** independent testers and a review of the code, in release 1bcdac62 unless a row says otherwise. No answer is wrong.

| How it shows | Cause | Test |
| --- | --- | --- |
| A bot fails 11 to 60% of honest checks on a shared core, and a hot card's neighbours miss 8 ms. | Its events take the nodes' time. | none: it depends on the machine |
| Overloaded nodes hand over hundreds of primaries, and send answers twice. | Not traced. | none |
| Checks fail for about 2.5 s once a firewall drops UDP. | A client dials only after all its channels have been silent, since eager dials once collapsed a fleet. [One earlier dial](../one-dial-for-a-firewall.md) cuts it to 0.75 s, at a price. | `TestKnownAFleetsChecksFailForASecondOnceDatagramsAreDropped` |
| A sealed region waits out its lease if its seals don't reach the standby. | [The design](../a-sealed-switch.md) learns of that only after the claim. | none |
| During an upgrade, such a node goes past its budget, and its shards refuse events. | It [sets nothing aside](an-outgrown-node-stops-a-mixed-cluster.md) under rules 7. | none |
| A node with half a core that restarts in a flood is not ready for 19 to over 40 s. This was seen while the eighth release was being made. | Not traced. | none |
