# A restarted node flagged a sealed switch

State: fixed

A node of the old region was killed a second after the seal, and started again once the standby had opened. `lately promote` had said that nothing was lost. The node then reported six minutes as lost, and every
answer of the new cluster was incomplete, with the code `recovery`, until a vouch and a repair. No answer was wrong. [A record of calls](../checking-features-from-outside.md) showed it in its second switch.

**Cause.** A sealed shard's log goes on with ticks, so a replaced node usually has entries from after the promotion, and reports their period. The report spared the shards that had been opened from the seal only if the node's own map
was sealed. But a node doesn't save its map for a seal alone, and it may die before it hears of one.

**Fix.** The report also spares them if the node's map is one that the standby has had. Such a map can't have lifted the seal, since a seal that was lifted is never used. Each shard still decides for itself, by the seal from which it was opened.

Saving the map at a seal would have narrowed the window, and left the node that dies before it hears of the seal.

**Test.** `TestWhatAReplacedNodeReportsOfItsTimeAfterASeal`. The judged switch of the end-to-end tests had missed it.
