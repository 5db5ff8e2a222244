# A stream's IDs fill the nodes, and end all writes

State: fixed

Found by independent testers.

**How it showed.** A backlog's IDs filled small nodes. So did those of live events, after 12 minutes with the consumer stopped. Every event was then refused for good, and so was the consumer. Separately, one busy card's backlog became dead letters far below `--id-memory`.

**Cause.** Only a stream's progress ended those IDs, and a full node refuses that progress. The bound on them took no account of the nodes' budgets. It was also split evenly over the shards, and counted backlog IDs that a current stream would have held too.

**Fix.** Once one of a shard's nodes has used half of its reserve, the primary logs `ShedIDs` every 2 s, for as long as held IDs are over 1/64 of the shard. Each copy then forgets the older half of them. It is a command because copies that went by their own memory would diverge. A record that may repeat a forgotten ID becomes a dead letter, and its period is incomplete. The fixed bound counts only those backlog IDs that are past their ordinary life. Both need rules 4.

The consumer still asks one shard a second whether it is crowded. That only delays the pausing of partitions that are ahead.

**Test.** `TestAShardThatIsShortOfMemoryShedsTheIDsOfAStoppedStream` in `internal/proof/sim`, and the tests of `internal/tools/backfill/stream_shed_test.go`.

**Cost.** On nodes that are too small for a backlog's IDs, some of its records become dead letters, and need a repair.
