# A new entity type misses the events of a sender that lags

State: open

Found by an independent tester.

**How it shows.** A sender and one shard were cut off for over a minute while an entity type was added. That shard acknowledged the sender's events, which had no update for the new type. The type's answers were short and complete.

**Cause.** `store.inherit` (`internal/engine/schemachange.go`) calls the type complete from a minute after its own shard got the schema.

**Lead for a fix,** untried. Keep it incomplete until a second entry says that every shard has the version.

**Test.** `TestKnownANewTypeIsIncompleteWhileAnotherShardLags` in `internal/engine`.
