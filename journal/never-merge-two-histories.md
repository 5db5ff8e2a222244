# Never merge two histories

**Decision.** A recovery removes the nodes that it gives up, and a recovery of the catalog begins a lineage with a random ID, which every handshake compares. A recovered shard's loss grows until `lately vouch`.

## The problem

`lately recover` kept the cluster's identity, and the nodes that it gave up stayed members. If they were only cut off, both sides went on, and had to be merged when the cut ended. The merge had to order five kinds of number:
epochs, versions of the map and of the schema, and IDs of objects and of nodes. [One bug file](bugs/a-given-up-catalog-overrules-the-recovered-one.md) records nine fixes, most found by testing the one before, and it stayed open.
So did [another](bugs/a-recovery-reuses-a-version-of-the-schema.md): two recoveries that don't know of each other can pick the same numbers, and those had no room for a random part.

None of this is a matter of speed. The options below were reasoned about, unless a test is named.

## What tells two histories apart

| option | verdict |
| --- | --- |
| Wider ranges of versions and IDs | An object's ID has 16 bits. And ordering two histories still undoes one of them without a word. |
| A new cluster ID, as after a restore | Every file's header and the disk mark have the ID, and every Go client would need a restart in the middle of an outage. |
| One random number | A survivor couldn't tell its own cluster's recovery from a rival's, nor a client which of two is the later. |
| A random number and a generation, and the higher wins | Two recoveries of a forgotten disk would outrank a live cluster, whose nodes would then bar their own directories. |
| **The list of recoveries, each with a random ID and the version at which it forked** | Chosen. The lineage is the list's length and last ID, so a handshake compares two numbers. The list says who descends from whom, at some 60 bytes a recovery. |

A promoted standby can append to the same list. It then has a higher generation, clients follow it and don't go back, and the old region's nodes stop when they see it.

The fork is the first entry of the recovered catalog's epoch. The first plan had the node that runs the command build the new map. That would drop changes which the surviving copy has in its log and doesn't know to be committed,
such as an acknowledged revocation. `TestARecoveredCatalogKeepsTheChangesThatOnlyItsLogHas` has that case.

## Who enters the new lineage

| option | verdict |
| --- | --- |
| Those that the command tells | If it dies halfway, a second run takes the untold half for lost. |
| Any node whose ID is in the new map | Both sides hand out the same IDs, so a node that joined the other side would pass for a member. |
| **A member whose own map is no newer than the fork** | Chosen. It spreads as any map does, and says just "this node has no history that we lack". The command fetches every survivor's map first, and refuses if it can't. |

A recovery of shards alone begins no lineage. There is still one catalog, so no number has two meanings, and a fleet's other shards and clients are left alone.

We first meant to take a lost node out of the map at once. But a group that wants one copy takes writes on one, and the planner rebuilds first the groups that want a dead node.
So the node stays listed, as a dead one that is refused and whose name is free, until no group names it.

## What the other side goes on saving

A node used to watch its logs four times a second, so that it could report one that was voided, and to track which entity types each had lacked: 332 lines, and all of it in memory. Now no such log is voided, since its node is refused.

| the other side | what flags its events |
| --- | --- |
| runs until the operator turns it off and vouches | The loss, which grows until the vouch. This used to be unflagged unless the nodes returned. |
| lacks a type that the cluster has added | A new type stays incomplete while any shard waits for the vouch. |
| outlasts the vouch, and returns | The node stops, has every shard extend the loss to its logs' last stamp, and only then bars its directory. |
| has dropped a type, and returns | The same, from the beginning of time, since nothing records when senders began to leave the type out. |

The first design extended the loss to the moment at which a lost node calls. A machine that was off for a week would then flag that week on every shard. A log grows only under a primary with a majority, so its last stamp says exactly whether there is anything to flag.

## The schema

A shard may have logged a version that reached no survivor's map. Skipping a thousand versions made the catalog's next change overrule it, which took three files of the engine. Now the catalog adopts the shard's schema,
and makes no change of its own until every shard has a primary to ask. All that the survivors hold comes from one catalog, so the highest version is well defined.

## Callers

| option | verdict |
| --- | --- |
| Follow whichever lineage answers | With two alive, a client would save half of a card's events in each. |
| Never follow | Every service would need a restart after a recovery. |
| **Follow descendants only** | Chosen. Callers that already follow a restore treat a rival lineage as one. |

- Putting the lineage into `Lately-Store` as part of the cluster's name would have made Python and Java wait for it at most of their addresses, which one survivor of three never has. So a node accepts its ancestors' names, and a client switches on such a reply.
- The lineage alone wasn't enough in that name. After a recovery of shards alone, a client that takes turns among addresses would go on using the nodes that were given up. So the name also counts those nodes, and one that knows of fewer refuses.
- A Go client keeps its unfinished calls if its schema is from before the fork, so `pending` events go on. Otherwise it fails them, since their bytes name objects by number.
- A job is pinned to its first lineage. Otherwise an import could report success with half of its chunks on each side.
- The last release's clients name no lineage. Refusing them would add an outage to a recovery, and serving them would bring back the wrong objects. They are served until the schema first changes.

## Evidence

`TestNobodyMixesTwoHistories` keeps its own record of which changes each map descends from, and shows random maps of randomly recovered catalogs to nodes and a client. With maps ordered by version alone, its first seed fails. As built, it passed 10,000 seeds.
The tests on real processes are in `internal/daemon/lineage_test.go` and `givenup_test.go`, and `internal/proof/e2e/lostschema_test.go`.

## Cost

- Short windows of a recovered shard used to be complete after a minute. They now wait for the vouch, and a repair before the vouch leaves the last minutes open.
- A node that has learned of its removal never starts on that directory again, even if the recovered cluster is lost next.
- `--shard` can't leave out the catalog, or a shard that waits for the same nodes.
- The simulator has no catalog of its own, so it covers neither forks nor removals.

## A change that the survivor had only logged

A catalog's primary that is cut off may log one more change, which its recovery then commits, ahead of the fork. The other side may have given the same version to a different change.
So a client that came from there could take its schema for part of the new lineage, and go on sending events that were encoded with it. This was found by reading, and never seen on a cluster.
Dropping the survivor's unconfirmed entries would also drop a revocation that had committed a moment before the cut. So they stay, and a client compares the two schemas.
