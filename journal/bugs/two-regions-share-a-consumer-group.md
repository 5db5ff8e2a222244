# A promoted region shares its consumer group with the replaced one

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A consumer that reached only the replaced region kept half of the partitions. The promoted region had 20 of 40 events, flagged, and its consumer logged nothing.

**Cause.** The group's name and protocol had only the cluster's ID, which a promotion and a recovery keep.

**Fix.** Both have the lineage too, once there is one. Changing only the protocol would have kept the name, but the promoted region would then get nothing until the old consumers had left.

**Test.** `TestAPromotedClusterSharesNoGroupWithTheOneThatItReplaces` in `internal/proof/e2e`.

**Cost.** The default group gets a new name at a promotion or a recovery of the catalog, as it did at a restore. Brokers must allow its prefix. The shards hold the offsets, so nothing is read twice.
