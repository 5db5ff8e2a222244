# A catalog that was given up overruled the recovered one

State: partly fixed

**Found by** an independent tester. n1 and the operator were cut off from n2 and n3, and `lately recover` ran through n1. A token was then revoked there.

**How it showed.** When the cut ended, the revoked token worked again, and the status was healthy. Nodes that had been removed after the recovery were members again.
There were two ways to it:

- A new node reached n2 and n3 for a moment, and passed the recovered map on to them.
- The map had not changed since `lately init`, and n2 took 12 token commands during the cut.

**Cause.** Maps are ordered by version alone, and a recovery only added a million to it. A catalog that is behind its node's map adopts that map, and adds the million
too. So the catalog that was given up adopted its successor's map, and overtook it: 2,000,011 against 1,000,018. A map of version 1 got no million at all, so 14 beat 5.

**Fix.** Each lineage of the catalog, which is its history between two recoveries, has its own range of ten billion versions. A primary has its catalog adopt the map
into that range before it proposes anything else. A primary whose node holds a map of a later range proposes nothing, since it has been given up. The proposer does all
of this, so no entry applies differently, and the map has no new field.

**A sibling.** That refusal alone would leave no catalog if the recovered one were lost in its turn, after n2 and n3 had heard of it: theirs has a primary, so
`lately recover` would see nothing to do. The survey therefore doesn't count a primary that was given up, and a recovery starts above the map's lineage.

**Tests.** `TestABusyCatalogThatWasGivenUpUndoesNoChange`, `TestACatalogThatHearsOfItsSuccessorUndoesNoChange` and
`TestACatalogThatWasGivenUpIsRecoveredIfItsSuccessorIsLost`, on real processes. The tester's first script passes. The second expects 401 for the revoked token during the cut, and stops at
the 503 that a node gives while it can't reach most of the catalog's holders. It passes once it takes either.

**Cost.** Versions of the map have eleven digits after a recovery of the catalog, and from the upgrade on if an earlier release recovered it. One such upgrade was tried by hand, and saved all 836 events of its load. Nodes that were given up, and know it, take no change to nodes, schema or tokens until the cut ends.

**What remains.** If the operator recovers the catalog on both sides of one cut, both get the same lineage, and the busier one's map wins. A node of the previous release that leads
the catalog which was given up still adopts its successor's map.
