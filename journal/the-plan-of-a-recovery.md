# A recovery ranks its sources, and replays none

**Decision.** `lately recover` lists every way to bring the lost groups back, the one that keeps most first, each with its command. It doesn't replay the archive into a surviving copy.

## The problem

The advice came in three places: a sentence about `give-up` without its nodes, a paragraph about the archive, and another for an archive that is silent. The last printed a promotion that the command refuses.
Nothing said which to prefer. `health.RankSources` now does, and [the seeded test](one-test-of-the-whole.md) holds its choice against what the archive really has.

An archive that has no more than the survivors is left out. A restore replaces the whole cluster, so it would then only add a gap to the healthy shards.

## Why there is no replay

A survivor gets each entry within milliseconds, and the archive within half a second. So the archive has more only if that copy was down or behind, and a restore keeps those entries already. A replay would spare the new nodes, and the other shards' gap.
Four designs were thought through, and none was built or measured.

| Design | What stands in its way |
| --- | --- |
| The recovered shard follows the archive, as a standby's does | It drops the surviving state before it has the other. Its commands would also enter the archive, and no follower replays a follower's commands. |
| Append the archived entries to the survivor's log, in its last epoch | The archive has no epochs. One position could then name different entries on two copies, and the survivor's uncommitted end can't be told from the archive's. |
| Cut the log at its last applied entry, and append the archived ones in the recovery's epoch, before the loss and the new membership | This one is exact. But a crash halfway leaves a log with the highest epoch and no mark of a loss, which must never win an election after a `give-up`. The entries must also be paced into the log, and may bring rules, a schema or a seal that the surviving map lacks. |
| Restore the archive to spare nodes, and top the survivor up from it | A top-up takes events, and an archive has none: it has each shard's updates, cut down to what the objects of that schema needed. Offering those as a top-up's would be new code, and no reuse. The log also has updates that the shard rejected when it applied them, so a shard would have to replay it to know which count. And the archive lags, so the gap would stay open all the same. |

The fourth shows how little a replay can gain. The answers stay flagged until a top-up or a repair has brought the events that were never archived, and those bring the archived ones too.
Since a top-up [can read the topic](reading-a-topic-again.md), that takes one command and no export. A replay would add only the erasures, imports and repairs of those entries, which the operator now repeats before the vouch.

The third is the one to build. It changes the replica's protocol, so the simulator must first draw recoveries that crash.
