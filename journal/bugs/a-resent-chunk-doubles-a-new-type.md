# A disjoint chunk that was sent again counted twice for a type that had been filled since

State: fixed

**Found by** an independent tester.

**How it showed.** A chunk of 40 events was saved, and a type was added and filled. 11 minutes later the same chunk got `duplicate`, and the type had 76 events for 40, complete.

**Cause.** Only the shards that took a part of a chunk remember it. The new type's updates went to others, where `disjoint` passed over the ledger. With `unique_ids`, a new object or a raised `keep` reaches further shards in the same way.

**Fix.** Shards already noted the schema's version with each chunk. From rules 6 on, the client asks for that first. A chunk that was wholly taken under an earlier version goes only where it went then. One that was taken in part loses `disjoint`, so the other shards check their ledgers.

Recording the version with the job would have left the new type out of a long job's later chunks. Refusing every disjoint chunk in a filled period would have refused true ones.

**Test.** `TestADisjointChunkThatIsSentAgainPassesOverAFilledType` (`internal/tools/backfill`).

**Cost.** A disjoint chunk takes one more round of queries, once the schema has gained a type, or with `unique_ids` has changed at all.
