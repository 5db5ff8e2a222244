# A vouch hides what a restore or a recovery has undone

State: fixed, unless every shard has lost the load

Both cases were left by the fixes of two older bugs, and gave wrong answers with no flag.

## A repeated `--disjoint` import

**Found by** an independent tester, in release 1bcdac62. A restore undid an import and its note, and a repair brought its rows back. After the vouch, the same import counted them twice. So it did after a top-up of the restore's gap.

**Cause.** The refusal went by the awaited vouch. Nothing else showed that a cluster came from a backup, or which repairs had followed.

**Fix.** A backup's restore adds a mark to the catalog, behind the backup's own jobs, and later backups keep it. `--disjoint` is refused for undecided rows from before the restore if a later repair covers them, or if they lie in the restore's gap and that has ended.
A repair that the backup had no longer stands in the way, as it did until the vouch. An archive's restore begins a lineage, which [was covered already](a-disjoint-import-counts-twice-after-a-recovery.md).

I first meant to flag the note of a repair that runs while a vouch is awaited. That misses the usual order, in which the vouch prints the repair.

**Cost.** A new `--disjoint` file that reaches into such a period needs `--force`. A cluster that an earlier release restored has no mark, and is guarded only until its vouch.

**Tests.** `TestADisjointImportIsNotRepeatedOnceItsRowsAreBackSinceARestore`, `TestADisjointImportIsNotRepeatedOnceATopUpHasEndedARestoresGap` and `TestADisjointImportIsRepeatedBesideARepairThatTheBackupHad`.

## A lost load

**Found by** the author of the vouch's check. A shard lost two loads of a table. Once the later was repeated without `--replace`, the vouch passed, and the earlier one's rows were missing.

**Cause.** The vouch compares only the shards' last loads, and any further load makes those alike. So a scheduled load of new rows hid even a single lost one, which nobody had noticed.

**Fix.** The load refuses, since it is the last to see the difference. While a shard that awaits a vouch is behind another, a load must replace the table, or have the very rows of the only load that is lost.
Each shard could instead list the digests of its loads, for the vouch to compare. That would also allow several repeats in a row, but needs a new section in checkpoints, and a bound.

**Cost.** Two lost loads need one whole load. The operator of `TestTheWhole`, who used to repeat each load in turn, now follows the refusal.

**A needless refusal came with the fix, and is open.** Each run of a load takes a new number. So a load that is killed twice before the vouch, and before it has reached every shard, looks like two lost ones, and needs `--replace`.
The operator at first followed any such refusal before a vouch. A second reader had it check that a shard was behind beforehand, and one of the three seeds that met the refusal turned out to be this case.
`TestKnownALoadThatIsKilledTwiceBeforeAVouchIsRefused` shows it. A rerun that kept its load's number would mend it.

**What remains** is a load that every shard has lost. After a restore no vouch could see it, since the catalog goes back with the backup. The cluster is then just as if there had been no load, and the vouch is the operator's statement that there was none.
A recovery is different if the catalog survives it, as it can where a few shards lie on other nodes than the catalog. A record of each table's last load in the catalog would show the loss. That wasn't built, so this part is an open bug.

**Tests.** `TestNoLoadHidesThatAShardHasLostAnother`, and `TestKnownAVouchMissesALoadThatEveryShardHasLost` for what remains.
