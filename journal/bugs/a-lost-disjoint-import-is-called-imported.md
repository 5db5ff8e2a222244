# A `--disjoint` import that a recovery has lost in part is called imported

State: fixed

Found by an independent tester.

**Steps.** Start five nodes.

1. Import payments. Stop one node, and import chargebacks with `--disjoint`.
2. Lose two other nodes, start the first, and run `lately recover --accept-loss`.
3. Repeat the import, as the command says. Follow its refusal, and vouch.

**Expected.** The import finishes, or its refusal leads to the right counts.

**Seen,** in 2 of 2 runs. The refusal says "Leave out the files that were imported, or run a repair". After the first cure, 29 of 200 complete answers lack their chargeback.

**Cause.** `chooseNote` in `internal/tools/backfill/import.go` rightly distrusts the finished note, and then gave the refusal for a cluster that has lost nothing.

**Fix.** While a recovery or a restore may have lost imports, the refusal says so and offers only the repair. The same file is refused with `--force` too, which had loaded it again on the shards that had kept it.

**Considered, and not built.** Sending the chunks again under their old numbers would need no export. But it would count twice whatever has reached a recovered shard in another way since.

**Cost.** The operator needs an export of the file's period, also if nothing was lost.

**Test.** `TestADisjointImportThatARecoveryHasLostInPartNeedsARepair` in `internal/tools/backfill`.
