# Upgrading a running cluster

**Decision.** A shard changes its rules only at an entry of its own log, once the catalog's primary has heard from every node
that it knows the new ones. Before a node can get such an entry it closes its directory and its connections to older
releases, and that spreads through the handshake. So no old release ever sees an entry that it would apply differently.

## The problem

The second release counts some events differently from the first, and the first can't be changed. It ignores JSON fields that it
doesn't know, answers an unknown command with `invalid` and goes on, and accepts any peer with the right cluster ID. If it were
given one entry of the new rules, its copy would differ for good, and could later be elected.

## How the catalog learns that all are ready

| option | verdict |
| --- | --- |
| Each node records its release in the map | The obvious plan. But an old copy of the catalog drops the new field, sees no change, and doesn't raise the map's version while the new copies do. The reports themselves would fork the catalog. |
| An operator's command ends the upgrade | It is a step that can be forgotten, and the fixes would stay off. Leaving one node on the old release gives the same control. |
| **The catalog's primary asks the nodes** | Chosen. It asks only the last node that wasn't ready, once a second, so a waiting fleet of any size costs one call. |

## Keeping the old release out

"Everyone has answered" is true of a moment. A node can be rolled back just afterwards, or return with an old or empty disk.

| option | verdict |
| --- | --- |
| Refuse old peers once the map has the new rules | Leaves a window: the entry that raises the map reaches catalog copies before any map does, and a shard's entry can reach a secondary before the map. |
| Two rounds: close every node, and then switch | A node that restarts on an empty disk between the rounds is open again, and can pass entries from a closed peer to an old one. Mending that took a third round. |
| **A stream joins only nodes that require the same rules** | Chosen. The invariant is local and needs no rounds. The price is that every stream between nodes is dialed again, once. |

The directory is closed by the version in the preamble of `map`, which the first release reads before anything else and already
refuses by name. Marking the log instead would have taken a new segment on every node.

A node that is rolled back in the very moment of the switch is refused, and must be upgraded again. It loses nothing.

We expected the redialing to show. In the test of a rolling upgrade under load, with seven restarts and the switch, the longest
write followed by a check took under 100 ms in two runs.

One guess was wrong: that the first release, refused on an empty directory, would exit with our message. It does if it is a
stranger. If it is a member, its peers dial it so often that it never gets to the step that exits, and it waits in silence. So the peers log the refusal.

## The third version

The gate was written for two versions, and one step assumed that: the code that adapts a shard's contents ran at any rise of the rules. From 2 to 3
it would have restarted the shard's record of its past, and counted all earlier time as taken. Each step now tests whether its own version is crossed.

Only the last release is owed a rolling upgrade, but the data of all must open. For a cluster with the first release's data:

| option | verdict |
| --- | --- |
| Stay at version 1 until every node is up, as before | Replication, six commands and the client must each keep a path for a cluster that stays at 1, although no node that needs it can connect. |
| Require version 2 of peers from start-up | It closes the directory at once. An operator who upgrades one node without reading the changelog can then neither go on nor roll back. |
| **Refuse the first release at the handshake, and move to 2 as soon as the catalog has a primary** | Chosen. Every node that can connect knows 2, so there is nobody to wait for. One node that was upgraded by mistake has no quorum, says why, and can be rolled back. |

The engine and the catalog keep version 1, since old logs are replayed under it.

## Testing with the real program

The tests build each release from the repository's history. They compare its answers with ours after imports, fills, erasures, repairs, streams, schema
changes and colliding keys, and compare the digests of old and new copies at one position. Another has the first release commit the entry that runs it out of
memory, and then applies that. Without the history they skip, but under `$CI` they fail.

In the rolling upgrade from the second release, with five kinds of caller on a busy machine, the longest write followed by a check took 0.45 s in one run.

A kept sample used to be skipped on a machine whose clock was earlier than its date, so samples are written with the clock set back. The second sample was
written by a commit that was never released, and held only imports, an erasure and a schema change. Each release's own program now writes one, and records its
answers, so the test needs no expected values of its own. A backup makes the node write checkpoints, so it is taken before the entries that are to be in the log alone.
