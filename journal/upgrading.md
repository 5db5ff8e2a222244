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

## Testing with the real program

The tests build the first release from the repository's history. They compare its answers with ours after imports, fills, erasures, schema
changes and colliding keys, and compare the digests of old and new copies at one position. Another has it commit the entry that runs it out of
memory, and then applies that. Without the history they skip, but under `$CI` they fail.

The kept sample of the first formats used to be skipped on a machine whose clock was earlier than its date. It is now written with the clock set back.
