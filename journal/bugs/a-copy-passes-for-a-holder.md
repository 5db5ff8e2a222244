# A copy passes for the holder of deposits that it doesn't have

State: partly fixed

Found by an independent tester, on real processes. In each case a sender died, `pending` events were lost, and the card was trusted.

A new primary [rules out a loss](../beyond-one-failure.md) if all voters but one have kept their [deposits](../deposits.md). That went wrong in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node that was cut off from its peers was replaced. A client with the old map went on depositing there, and one machine's crash lost 10 of 10 events. | The copy still took itself for a voter, and no primary waits for a former one. | A copy takes deposits only while it is fresh enough to answer as a secondary. |
| A holder restarted while its primary's commits stalled. The primary crashed a second later. | The primary had called the holder settled, since no earlier epoch was in doubt. | It does so only once the entries from before the holder's report have ended. |
| A primary returned on a snapshot of its cleanly stopped disk, and the holder had crashed. | The record of that stop said that nothing was lost. | A disk that must be proven counts as crashed, if a trusted peer has committed more than it has. |

**Tried.** To count every rebooted disk as crashed would mark all shards after a clean stop of a whole site. To believe rebooted peers too would count the node that stopped first, and one more that stopped under load would then be enough for the mark. Both are from reading.

**What remains.** A snapshot still passes if the shard has committed nothing since it was taken, or if both peers have rebooted too. Nothing records that the node ran in between.
By reading, a copy that is cut off just as a planned move removes it takes deposits for up to 1.8 s more. If the primary and the sender die then, those events are saved or marked only if the copy returns within 9 minutes.
Also by reading, entries that fail without an election are forgotten once the shard is settled. If the sender, the holder and that node then all die within 35 s, nothing marks the loss.

**Tests.** `holders_test.go` in `internal/proof/sim` has one for each case, which fails without its fix. `TestKnownASnapshotPassesForAStopBesideTwoRebootedPeers` shows a part of what remains.

**Cost.** A secondary that is over 1.8 s behind refuses deposits, so the other takes them, or the check waits for the commit. A reboot beside another node's crash and a dead sender now marks their shards.
