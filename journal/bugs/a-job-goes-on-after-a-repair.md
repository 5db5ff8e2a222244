# A fill or a `--disjoint` import goes on after a repair

State: fixed

Found by an independent tester.

**How it showed.** A repair removed a flood while a fill was paused. The fill then gave the flood to the new object, and marked it complete. A `--disjoint` import counted the repaired day's rows again.

**Cause.** Only a checked chunk carried the revision that its comparison had seen.

**Fix.** Under rules 4 those jobs' chunks carry it too, and a shard rejects them if a repair has begun since. It compares with the last repair's revision and not its own, which every event of a stream's backlog raises. Marking an object filled needs no such fence: a repair that follows the last chunk rebuilds that object too.

**Test.** `TestARepairStopsTheJobsThatComparedBeforeIt`. The tester's check of the `--disjoint` case wanted all rows to count even if the import had failed. `TestARepairBesideADisjointImport` takes its place on real processes, with 25 cards and an import that is shown to be midway: the import must stop and add nothing, the repaired period must be exact at once, and the whole once the printed advice has been followed.

**Cost.** A repair of any period stops such a job, which must be run again.

**A second check.** An independent review ran the tester's `--disjoint` case. The import stops with an error, and the script objects only to the rows that it didn't load. The test on real processes is as strict.
