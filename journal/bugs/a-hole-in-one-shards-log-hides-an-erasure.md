# A hole in one shard's archived log hid an erasure

State: fixed

Found by reading release a680ff8b, and then shown by a test.

**How it showed.** The erased key's shard had the erasure only from a checkpoint, which had closed a hole in its log. The other shards' logs ended earlier. The restore exited with 0, and other entities named the key.

**Cause.** The search for later erasures looks for gaps only after the position that each shard has loaded. But a slower shard needs the keys from before that, and only the log has keys.

**Fix.** Before a restored cluster answers, the restore [compares the shards](../finding-partial-erasures.md). If one has seen an erasure end that another lacks, it prints that erasure's time, and waits for the operator.

**Not chosen.** Counting every such hole as a gap, which `--check` could predict. A checkpoint is often a second ahead of its shard's archived log. With 1,000 shards and hourly checkpoints, we estimate that a quarter of all restores after a crash would have
stopped for the operator's word, though nothing was erased. The comparison stops only those that do lack an erasure.

**Test.** `TestARestoreFindsAnErasureThatAHoleInOneShardsLogHides` in `internal/proof/e2e`.

**Cost.** `restore --check` can't see this case.
