# What a promotion does by itself

**Decision.** A promotion repeats the archive's last erasures, and its gap stops growing once every replaced node has noted its stop in the archive. Only `lately vouch` makes earlier windows complete.
A [sealed switch](a-sealed-switch.md) leaves no gap at all. [One archive](one-archive.md) has the design that this adds to. The options were reasoned about, and only the chosen ones were built.

## Erasures

An erasure has a part on every shard, and the shards' archived logs end at different moments. With the logs of two of three shards cut just before an erasure, the promoted cluster had dropped the merchant,
and accounts on the other shards still named it.

| option | verdict |
| --- | --- |
| Leave it to the operator, as at first | An erasure through the API may be in nobody's list for days, and the archive has the key. |
| Stop all shards at one moment | An erasure's search takes seconds, so any moment can be inside one. All shards would also lose as much as the slowest. |
| Read the log before opening, as a restore does | It delays the first answer, by minutes if an erasure was abandoned long ago. |
| **Ask the shards where to start, open, and then read** | Chosen. The first answer waits for one more query of each shard. |

**Wrong guess:** a restore read from the oldest shard's last entry. An erasure that had dropped its entity before that, and was still searching when the region died, has no command there that names its key.
Each shard now also gives its oldest unfinished cutoff. A *repeat* that was left unfinished may have none, and is then missed. Its command had failed, so its operator runs it again.

A cutoff can be a minute ahead, and a promotion takes a second, so the eraser would have refused it as being in the future. It now waits.

## The end of the gap

After a planned move the old nodes have stopped within a second, and every answer stayed incomplete until someone vouched. The gap may end only when no old node can ever acknowledge again.

| proof | verdict |
| --- | --- |
| The fence is in the archive, and some time has passed | It needs a lease from the archive, and an archive that is down would then stop checks. |
| A majority of each shard's copies has stopped, by the archived map | A region that is cut off goes on moving copies, so that map may name the wrong ones. |
| Every node of the archived map has stopped | That region may also have taken new nodes. |
| **Every node that any stopped node knew of has stopped** | Chosen. The primary that admitted a node knows of it. |

A node notes its stop only after it has reported the period that it went on for, and has barred its directory. The last one tells the promoted shards, so the promoted cluster polls nothing.
If that node fails just then, or any old node is destroyed, the vouch ends the gap as before. So this helps planned moves and regions that return, and does nothing for a region that is gone.

A shard keeps *why* its loss is open. With one bit, the stop of the second region would have ended a gap that the first, or a recovery's lost nodes, could still be adding to.
For the same reason, only nodes of the lineage that was directly replaced note anything.

The proof doesn't cover an old disk's snapshot that is started out of the archive's reach, or a second standby that is promoted without the archive. A vouch doesn't either.
