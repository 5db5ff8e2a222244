# A catalog that was given up overruled the recovered one

State: fixed

The last section has the fix that stands. It replaced all the others, and most of their tests.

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

**Cost.** Versions of the map have fourteen digits after a recovery of the catalog, and eleven from the upgrade on if an earlier release recovered it. One such upgrade was tried by hand, and saved all 836 events of its load. Nodes that were given up, and know it, take no change to nodes, schema or tokens until the cut ends.

## Recoveries on both sides of one cut

**Found by** the writing of a test for the rest of this bug. n1 and n2 were cut off from each other and from n3. Each was recovered, was given a new node, and saved 50 events.

**How it showed.** After the cut, shards kept two primaries in one epoch, and 57 of the 100 events were missing from complete answers.

**Causes.** Both recoveries began lineage 1, so neither voided the other. And both catalogs gave their new nodes the same ID, so each passed for the other with a wrong disk.
With only the first cause fixed, half of the shards waited for an operator. The second needs only one recovery, if a node joins the side that was given up, and then too half of the shards waited.

**Fix.** A recovery's lineage depends on the ID of the node that the command went through (`Epoch.BeforeRecoveryBy`), so the two sides differ, and the one with the higher ID wins in every group that both recovered.
The other is then a side that was given up, and has its lost events' period marked. Under rules 4, each lineage also has its own range of node IDs.

**Tests.** `TestRecoveriesOnBothSidesOfACutEndAsOneCluster` on real processes, and `TestCatalogsOfDifferentLineagesGiveNoNodeIDTwice` in `catalog`. The case above, and the one with a single recovery, were
each run once by hand: the cluster was healthy 25 s after the cut, one side's events all counted, and the other's answers were all incomplete.

**Cost.** Epochs have thirteen digits after a recovery. A node that joined the losing side is no member afterwards, but keeps running until it is stopped.

**Considered and dropped.** A lineage taken from the clock would let the later recovery win. But one wrong clock would then decide, and the map's versions would pass what JavaScript can hold.

## A recovery that the catalog heard of late

**Found by** a reading of the code, and then shown on real processes. The shards were recovered on n1, while n2 and n3 kept the catalog and saved events.

**How it showed.** After the cut those events were gone, and no shard had a loss that covered them.

**Cause.** A node whose log is voided marks the period from the recovery to its log's end. It took the recovery's time from the map, which had the moment at which the catalog
first heard of it. That is the end of the cut if the catalog is on the other side, or if the other side's catalog wins. A second recovery also overwrote the time of the first.

**Fix.** Under rules 4 a shard keeps the stamps of its recoveries in its own state, and its primary reports them with its voters. A voided log is lost from the first
recovery that only one of the two histories has. That also covers a recovered side that is given up in its turn, and whose log ended before the winning recovery.

**Tests.** `TestEventsSavedBesideARecoveryThatTheCatalogMissedAreMarkedAsLost` on real processes, which fails without the fix, `TestAVoidedLogIsLostFromWhereTheHistoriesParted`,
and `TestAShardRemembersItsRecoveriesThroughARepairAndARestart` in `engine`.

**Cost.** A few bytes for each recovery in a shard's checkpoints and in the map. A shard that started anew has forgotten its earlier recoveries, so a lost node that returns with one of those
marks a period that a repair may have closed already.

## Shards that kept the losing side's schema

**How it showed.** The catalog that lasted was n1's, and the shards were those of n2 and n3. Each side added an object as version 2, under one ID. A card with one refund then had one payment.

**Fix.** A recovered catalog [skips the versions and IDs](a-recovery-reuses-a-version-of-the-schema.md) that the other may have handed out. Its change is therefore the newer, and the shards take it, drop the other's object and mark its own as new.

**Test.** `TestShardsTakeTheSchemaOfTheCatalogThatLasts` on real processes, which fails without the fix.

## Shards that could not follow the lasting schema

**Found by** a reading of the code, and then shown on real processes and in the engine.

**How it showed.** A shard with the losing side's change refused all events until the lasting catalog made a change of its own. If its side had dropped an object, or added more, it refused that change too.
If both sides had added a counter under one ID, it kept the other's data, which a fill then counted. Sightings of the first version that its side had dropped returned empty, and complete.

**Causes.** A shard takes only a higher version, and only one that follows from its own. And whatever is of version 1 was taken to have had all events.

**Fix.** The catalog's primary sees each shard's version when it asks a node for its load. If one is above the map's, it publishes the map's schema again in its own lineage (`overruleLostSchema`).
Under rules 4 a shard takes a schema of another lineage even if that reuses its IDs (`internal/engine/overruled.go`). It frees what it has under them at once, and those objects start empty and incomplete.
A type of the first version that returns has a ledger with no counts, so a fill needs `--since`.

**Tests.** `TestShardsFollowALastingCatalogThatChangedNothing` on real processes. `TestAShardTakesASchemaThatOverrulesItsOwn` and `TestATypeThatAnOverruledSchemaDroppedReturnsIncomplete` in `engine`. All fail without the fix.

**Cost.** Such a shard goes through all its records once, under its lock. It refuses events until the primary next asks its node, which takes 5 seconds in a small cluster and up to a second for each node in a large one.
The losing side's objects, and what a `keep` that it raised has kept, are dropped without a question.

## A type that the losing side dropped

**How it showed.** The catalog and a device's shard were recovered on n1, and n2 and n3 dropped `device`. A payment that they saved a minute later counted for its card after the cut,
but its device had 0 events, complete, in three runs of three on real processes.

**Cause.** Senders leave a dropped type out. The device's voided log ended with the drop, and so did its mark, while other shards went on acknowledging events.

**Fix.** A node remembers which types its maps have had (`internal/daemon/leftout.go`). When it takes the map of a later lineage, it looks for a schema that lacked one of that map's types and was
no older than the type. It then has every shard extend its loss, from when it took that schema until the last of its own copies has left it. The period of a voided log also goes to every shard
if the recovered catalog has added a type, which the losing side's senders left out too. No entry applies differently.

**Tests.** `TestATypeThatTheLosingSideDroppedHasItsLostEventsMarked` on real processes, `TestEveryShardIsToldWhileOneHadASchemaThatLeftATypeOut` and
`TestATypeThatTheRecoveredCatalogAddedLacksOnlyTheEventsOfVoidedLogs`. All fail without the fix. The added type has only the last, and was not run on real processes.
`TestAVouchAndARepairEndTheMarkOfALeftOutType` follows the way out. The case above was also run by hand, with and without a restart of n2 and n3: the device had 0 events,
incomplete, and 1, complete, after the repair that `lately vouch` printed.

**Cost.** The mark is of all types on all shards, and needs `lately vouch` and a repair. It covers all of the past if the node has restarted since the drop.
Like the mark of a voided log, it is held in memory until the shards have it, so it is lost if all such nodes die in that moment.

## A type that was added after a recovery of shards alone

**Found by** a reading of the code, and then shown on real processes. Two of five nodes were cut off. The other three kept the catalog, recovered the shards that had no primary, and added `buyer`.

**How it showed.** The two saved a payment. After the cut its card had 0 events, incomplete, but its buyer had 0, complete.

**Cause.** Their senders had never heard of the type. The voided log's period went to every shard only after a recovery of the catalog.

**Fix.** A node notes the versions of the schema that each of its logs has had (`logSchemas`). If a voided log had one, after the histories parted, to which the cluster has added a type,
its period goes to every shard. The log's last version would not do, since the log may take the new one just before it is voided.

**Tests.** `TestATypeAddedAfterARecoveryOfShardsHasItsLostEventsMarked` on real processes, and `TestAVoidedLogThatLackedATypeMarksEveryShard`. Both fail without the fix.
The case above was run again by hand, and the buyer had 0, incomplete.

**The reverse** gave no wrong answer. One shard was recovered on n1, and n2 and n3 kept the catalog and added the type. The shard refused the event, since it takes no writes until it has a second copy, which the catalog must place.

**Cost.** Every shard then needs `lately vouch` and a repair, and not only the recovered ones.

## A log that was voided right after its last event

**Found by** a reading of the code, and then shown on real processes. The shards were recovered on n1. n2 and n3 were idle, then saved 100 events that were stamped 59 seconds ahead, and the cut ended at once.

**How it showed.** In two runs of six, all 100 cards had 0 events, complete.

**Cause.** A node looks at its logs' ends four times a second, and allowed one second for what it had missed. But an idle log's previous entry may be 20 seconds old, so the mark ended that much too early.

**Fix.** The host keeps the last stamp of each log that it deletes, until the node has taken it (`Host.TakeDroppedLogs`). In six more runs, all answers were incomplete.

**Tests.** `TestADroppedLogIsLostUntilItsLastEntry`, and `TestEventsSavedJustBeforeTheirLogIsVoidedAreMarkedAsLost` on real processes. The second has the steps of the case above, which needs a race. It passed its one run without the fix.

## A type that inherited the erasures of the losing side's

**How it showed.** Both sides were recovered and added a type, under one ID. Seller `k` was erased on the losing side. A fill then skipped buyer `k`'s event as "of an erased entity", and the answer was 0, complete.

**Cause.** An erasure's note is a hash of the type's ID and the key. A blocklist names fields by ID too, and no recovery skips those, so one recovery was enough for it to keep a key out of another field.

**Fix.** When a shard takes a schema of another lineage, it looks for types that the new schema neither has nor has dropped, by ID, name and key (`internal/engine/eraseoverruled.go`). It notes which type first had each such ID,
and any other type with that ID gets notes of its own. The same type keeps its erasures, even if it is added later. The blocklist's entries for a field whose ID has lost its name no longer apply.
The same type may also return under another ID, whose keys are on other shards. So the shard marks its past as it does when a recovery may have undone an erasure, until `lately vouch`.

**Tests.** `TestATypeDoesNotInheritTheErasuresOfOneThatTheLosingSideAdded` on real processes, and `TestOnlyTheSameTypeKeepsTheErasuresOfAnOverruledOne` and
`TestABlockedKeyStaysOutOnlyOfTheFieldThatItWasErasedFrom` in `engine`. All fail without the fix. `TestAChangeThatFollowsARecoveryUndoesNoErasure` shows that an ordinary drop is not taken for this.

**Cost.** If the losing side added a type, all answers of the shards that had it are incomplete until the operator vouches, even if nothing was erased. Erasures of a type that was added after a recovery take one more lookup.

## The two histories no longer meet

After all of the above, the later of two recoveries in one cut could still be the one that lost, with its changes to tokens, nodes and schema.

**Fix.** [Nothing is merged any more](../never-merge-two-histories.md). A recovery removes the nodes that it gives up, and begins a lineage with a random ID. Two recoveries give two whole clusters, and the operator picks one.

| case above | its test now |
| --- | --- |
| a busy catalog that was given up | `TestABusyCatalogThatWasGivenUpUndoesNoChange` |
| it hears of its successor | `TestACatalogThatWasGivenUpDoesNotAdoptItsSuccessorsMap`; its nodes exit |
| recoveries on both sides | `TestRecoveriesOnBothSidesOfACutStayTwoWholeClusters`, `TestNobodyMixesTwoHistories` |
| the catalog and the shards are recovered on different sides, with all that followed for schemas and erasures | `TestRecoverRefusesToLeaveOutAGroupThatNeedsTheSameNodes`, `TestAClientLeavesTheSchemaAndTheNodesThatWereGivenUp`, `TestARecoveredCatalogTakesASchemaThatOnlyShardsHave` |
| events that the other side saves | `TestEventsSavedBesideARecoveryMakeTheirPeriodIncomplete`, `TestNodesThatOutlastAVouchHaveTheirEventsMarkedWhenTheyReturn` |
| a type that one side dropped or added | `TestATypeThatTheLosingSideDroppedHasItsLostEventsMarked`, `TestATypeAddedAfterARecoveryOfShardsHasItsLostEventsMarked` |
