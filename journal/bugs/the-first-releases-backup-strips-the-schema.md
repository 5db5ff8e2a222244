# The first release's backup command strips the schema

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Start three nodes of this release. `card` has `shops: {distinct: {of: shop, list: 3}, keep: 7d, bucket: 1h}` and a sum, and the schema has a named check. Save one event.
2. Run `lately backup b` with the program of the first release (9dbbff6), as a scheduled job that nobody upgraded would.
3. Restore `b` onto three new nodes, all with this release.
4. Run `lately schema`, save an event with a card and a shop, and apply the original schema file.

## Expected and seen

The first release's clients are not supported, so the backup should be refused, or else be whole. It exits with 0, and the restore's check passes. The restored cluster then has these faults (2 of 2 runs):

- Its schema is at the same version, and lacks the named check and the set's `list`.
- The valid event is `rejected` as `invalid`, "the shard found the command malformed", with `retryable: false`.
- The original file is refused, since it would change the set's meaning.

With the second release's program (063c2de) in step 2, the schema is the same and the event is saved (1 of 1).

## Cause

The old program decodes the map's schema into its own type, which drops the settings that it doesn't know, and writes that into the manifest. `backup` in `internal/daemon/backup.go` serves any release.
`Check` and `Restore` in `internal/tools/backup` never compare the manifest's format or schema with those in the shards' pages. So the map and the shards hold two schemas under one version, and senders encode for the wrong one.

## Fix

When a manifest has format 1, the check reads the start of each shard's file, and takes the format and the schema from there. Refusing that program at the node was considered, but it would leave the backups that it has already made broken.

**Test.** `TestTheFirstReleasesProgramBacksUpANewerClusterWhole` in `internal/proof/e2e`, with the real program of 9dbbff6. It failed before.

**Cost.** Checking such a backup reads one more page of each shard.

## The later releases' programs

**Found by** an independent tester. The programs of 063c2de and 18b4357 write the cluster's true format, so that fix passed them over. But they drop what version 4 added to the schema: its record of dropped types, fields and keys of checks.
After a restore from such a backup, a type that returned had none of its erasures, and a changed event got `duplicate`.

**Fix.** The schema comes from the shards whenever a manifest has no hashes, which holds for every earlier program. Testing the format was the mistake: it tells which cluster was backed up, and not which program did it.

**Test.** `TestAnEarlierReleasesProgramBacksUpWhatTheSchemaHasDropped`, with both real programs. It failed before.
