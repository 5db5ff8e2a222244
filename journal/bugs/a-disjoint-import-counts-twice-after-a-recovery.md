# A `--disjoint` import counts twice after the catalog is recovered

State: fixed

Found by an independent tester.

**Steps.** Start ten nodes.

1. Import payments, and then two files of chargebacks with `--disjoint`. Give `--unique-ids`, in place of waiting until their IDs are forgotten.
2. Lose the catalog's nodes, and run `lately recover --accept-loss`.
3. Repeat the two imports, as the command says, and vouch.

**Expected.** 102 events for each card, a refusal, or incomplete answers.

**Seen.** Both exit with 0, and 101 of 101 complete answers are 104. So it is if the catalog goes on from a copy that missed the imports, and they are repeated in the other order.

**Cause.** Only its note in the catalog shows that such an import was made. Shards know its chunks by the note's name, which depends on the job before it, so the repeat gets a new name.

**Fix.** `internal/tools/backfill/lostnotes.go`. Once the catalog has been recovered, `--disjoint` is refused for rows that the ledger can't decide, if they are from before the recovery. The refusal prints a repair,
and `--force` loads a file that is known to be new. Nothing records the recovery's time, so the first job after it stores a mark, whose time stands for it.
A restored cluster's map shows no recovery, so a backup adds the mark to its manifest if no job has stored it yet. It then gets the time of the restore.
A recovery that release 18b4357 made is noticed once the cluster is upgraded, since the upgrade moves the map into the catalog's lineage.

**Considered, and not built.** Naming the chunks by their content alone would skip rows that a repair has removed, if the repair's note is lost too. Refusing only until `lately vouch` would let a later rerun of the file count twice.

**Cost.** After such a recovery, each `--disjoint` import of rows from before the mark needs `--force`, even of a new file.

**Earlier backups.** A backup before format 4 has no such mark, and nothing else in it shows that the catalog was recovered. After its restore the repeat counted twice.
`presumeRecovery` in `internal/tools/backup` now takes every such backup for a recovered one. The format alone is not enough: an earlier program backs up a newer cluster under the newer format, with no mark.
Its manifest has no hashes of the shards, so that is a sign too. The fix had been put off for its cost, which stands: after such a restore, a `--disjoint` import that the ledger can't decide needs a repair,
or `--force`, which also turns off the other checks against counting twice. But a refused import loses nothing.

**Test.** `TestADisjointImportIsNotRepeatedAfterTheCatalogHasLostItsNote` in `internal/tools/backfill`. On real processes both variants are now refused, and no complete answer is wrong (1 run each).
For the backup, `TestADisjointImportIsNotRepeatedAfterTheRestoreOfARecoveredCluster` there, and `TestABackupKeepsTheSignOfARecoveryThatNoJobHasFollowed` in `internal/proof/e2e`.
`TestARecoveryByTheLastReleaseIsNoticedAfterTheUpgrade` there covers behaviour that needed no change.
For earlier backups, `TestADisjointImportIsNotRepeatedAfterAnEarlierReleasesBackupOfARecoveredCluster` in `internal/tools/backfill`, and `TestABackupThatCannotShowARecoveryCountsAsRecovered` in `internal/proof/e2e`.

`TestARecoveryByTheLastReleaseIsNoticedAfterTheUpgrade` went with [the code that served an older release](../serving-only-the-last-release.md).
