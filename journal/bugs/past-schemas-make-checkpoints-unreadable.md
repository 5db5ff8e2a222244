# Past schemas piled up until no checkpoint of a shard could be read

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A schema of 1.8 MiB had an object on disk, and was changed 42 times. After a clean stop, all three nodes called their checkpoints damaged, and the shard waited for `lately recover`.
After 21 changes, `lately backup` succeeded and `lately restore` failed. A schema of 50 KiB needs 1,300 changes, between two merges of one range.

**Cause.** An update for an object on disk waits in memory for the next merge, and is read with the schema of its time. So a shard keeps each past schema until all its ranges have been merged, and a range with no data never was.
All those schemas go into one item of a checkpoint, the manifest. The writer checked no size, and the loader refused an item of over 64 MiB, or in a backup of over 32.

**Fix.** A shard loads whatever it has written: the bound now holds only for items that come from outside, and from rules 8 on not for a backup's manifest. So the checkpoints and backups that were unreadable open.
And once past schemas take 8 MiB, every range is due for a merge, after which the shard forgets them.

**Weighed.** Refusing to commit such a checkpoint would have kept the log, but let it grow without end, and left existing data unreadable. Merges alone can't give a bound, since each change of the schema overtakes the merge that is under way.

**Cost.** One more rewrite of a shard's files for each 8 MiB of past schemas. That is 400 changes of a schema of 20 KiB, and files are rewritten daily anyway.

**Tests.** `TestAShardWithManyPastSchemasLoadsAndRestores` and `TestPastSchemasMakeMergesDue` in `internal/engine`.
