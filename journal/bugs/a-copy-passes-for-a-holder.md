# A copy passes for the holder of deposits that it doesn't have

State: fixed

Found by an independent tester, on real processes. In each case a sender died, `pending` events were lost, and the card was trusted.

A new primary [rules out a loss](../beyond-one-failure.md) if all voters but one have kept their [deposits](../deposits.md). That went wrong in three ways.

| How it showed | Cause | First fix |
| --- | --- | --- |
| A node that was cut off from its peers was replaced. A client with the old map went on depositing there, and one machine's crash lost 10 of 10 events. | The copy still took itself for a voter, and no primary waits for a former one. | A copy takes deposits only while it is fresh enough to answer as a secondary. |
| A holder restarted while its primary's commits stalled. The primary crashed a second later. | The primary had called the holder settled, since no earlier epoch was in doubt. | It does so only once the entries from before the holder's report have ended. |
| A primary returned on a snapshot of its cleanly stopped disk, and the holder had crashed. | The record of that stop said that nothing was lost. | A disk that must be proven counts as crashed, if a trusted peer has committed more than it has. |

**Tried.** To count every rebooted disk as crashed would mark all shards after a clean stop of a whole site. To believe rebooted peers too would count the node that stopped first, and one more that stopped under load would then be enough for the mark. Both are from reading.

**What remained.** A snapshot still passed if the shard had committed nothing since it was taken, or if both peers had rebooted too. A copy that was cut off just as a move removed it took deposits for 1.8 s more.
And entries that failed without an election were forgotten once the shard was settled.

**Fix.** [The primary now makes the second copy](../the-tail.md), and the log names the memory that it relies on. No disk has that name, a clean stop is an entry of the log, and the voters change only behind the tail.

**Tests.** `TestACopyOfACleanlyStoppedDiskDoesNotPassForThatStop`, `TestACopyThatIsMovedAwayIsTheOnlyHolderOfNothing` and `TestAPrimaryLogsItsTailAgainIfItsEntryIsRefused`, in `internal/proof/sim`.
