# A half-done import gave complete answers

State: fixed

**Found by** an independent tester.

**How it showed.** An import of a card's 300,000 events was killed. The card then had 5,244, complete.

**Cause.** Only the catalog knew that an import had begun, and answers come from the shards.

**Fix.** From rules 6 on, [each shard tracks unfinished imports](../unfinished-imports.md), and flags the entities, the objects and the period that they load there. A cluster into which no import has begun still can't know that it has a past.

**Test.** `TestAHalfDoneImportFlagsJustTheObjectsAndThePeriodThatItLoads` (`internal/tools/backfill`).

**Cost.** Those windows are incomplete while a sound import runs too, and for all of a shard's entities if it loads over 4,096 of them. An import sends three more commands to each shard, and parses its new updates once more. Its speed was not measured. The benchmark's `import` scenario counts those flags as wrong answers, once its file has that many entities.
