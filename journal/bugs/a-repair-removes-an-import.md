# A repair removes an import that lands beside it

State: fixed

Found by an independent tester.

**How it showed.** A repair of 1.5 million rows began, and 0.15 s later ten late payments of that day were imported. Both commands exited with 0, and the ten were gone from a complete answer.

**Cause.** The repair compared its files with ledgers that it had read before the files. Its first step then carried a fresh revision, and an ordinary import doesn't raise that number anyway.

**Fix.** The repair reads the ledgers again before it changes anything, and once more before each shard's first step. It stops if the period's sum differs from the one that it compared (`changedSince`). Under rules 4 that step carries the shard's count of revisions, so no import fits between the last look and the step. `lately repair` needs rules 4.

Stopping for any import at all would have been simpler, but erasures count as revisions too, and a long repair would seldom have finished.

**Siblings tried.** A repair of entities, several of one shard, and an import of another day, which must not stop it.

**Test.** `TestARepairStopsForAnImportThatLandsBesideIt`.

**Cost.** One more query to each shard. If the import lands after other shards have begun, their answers are incomplete until the repair is run again.
