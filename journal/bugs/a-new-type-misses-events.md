# A new entity type misses the events of a sender that lags

State: fixed

Found by an independent tester.

**How it shows.** A sender and one shard were cut off for over a minute while an entity type was added. That shard acknowledged the sender's events, which had no update for the new type. The type's answers were short and complete.

**Cause.** `store.inherit` (`internal/engine/schemachange.go`) calls the type complete from a minute after its own shard got the schema.

**Fix.** Under rules 4 a new type is incomplete until a second entry says that every shard has the version, and its minute runs from there. `apply` records that in the map, from which each primary logs it.
If `apply` fails, the catalog's primary does so as soon as it is true. The gap grows with each entry meanwhile, and not once at the end, or a fill would count the events of that time twice.

Siblings: a new object of an existing type is safe, since its own shard refuses events of the earlier version.

**Tests.** `TestANewTypeIsIncompleteUntilAllShardsHaveIt` in `internal/engine`, and `TestTheCatalogConfirmsANewType` in `internal/daemon`.

**Cost.** One more entry in each shard and in the catalog. While any shard is down, a type that was just added stays incomplete on all of them. A type that is added before the upgrade has ended has only the minute.
