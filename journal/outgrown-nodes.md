# A node that its shards have outgrown sets its copies aside

**Decision.** A node that passes its budget by more than writes under way can explain stops applying, and its shards go on without it. It rejoins when its primaries' sizes fit.

## The problem

A node that [returned to more data than it could hold](bugs/a-returning-node-outgrows-its-memory.md) took 1.6 times its budget, and then stopped the writes of all its shards.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Go on counting a silent voter, by its last use and its shards' growth | A dead node would stop writes. Nor does it help one that returns with a smaller `--memory`. |
| Set a node aside as soon as it is full | Equal nodes fill together. The first would give up its copies for the few megabytes that the next has left. |
| Let it log without applying, and take writes with only one copy that applies | Its log could never be trimmed, so its disk would fill. With more memory it would then have hours to replay. |
| **Set it aside past a margin, and send it entries only if a majority needs it** | Chosen. It is like a node that is down, but it votes, so reads survive another failure. |

The margin is 16 MiB. A returning node that ends within it is merely full, and its shards refuse events as if it had never left.

## Rejoining

A copy expires data only as it applies entries, so a node that is set aside would never get room again. Trying every so often would make its shards refuse events at each try.
So primaries put their sizes in their heartbeats to such a node. It replaces each copy whose primary is a sixteenth smaller, and rejoins once all would fit.
Without the replacing, a simulated node kept 4.4 MB when its primaries had 344 bytes left.

The first version compared the primary's index with the copy's commit index. That was a wrong guess: a copy that a majority needs keeps committing, so it was [never replaced](bugs/outgrown-nodes-never-rejoin.md).
Letting such a copy apply its log would also have cured that, but it would take the whole peak that it was set aside for. It loads the smaller checkpoint instead.

## Where it gives way

If no other voter could lead, the outgrown copies apply their logs and one of them leads, though the shard refuses events. Otherwise a restart of all nodes with a little less memory would answer nothing.
A node also loads all its own checkpoints at its start, whatever its budget.

Under rules 7 nothing is set aside, since [no primary would tell its size](bugs/an-outgrown-node-stops-a-mixed-cluster.md).

At first, one more failure beside an outgrown node could leave a shard with no primary. If the logs were trimmed, the outgrown copy could acknowledge the new primary's first entry only after loading a checkpoint that didn't fit.
With `--log-tail 64MiB`, a tester saw 7 and 3 of 24 `primary_only` reads still fail after 35 s. Release 1bcdac62 answered them, by taking the memory. [An annex](an-annex-for-new-entries.md) now takes that entry.
