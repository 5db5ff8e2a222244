# Where an unfinished promotion or restore is recorded

A promotion and a restore open the shards, open the cluster, and then repeat the archive's revocations and erasures. Only the command knew how far it was.
Testers interrupted it, and got a [standby that took nothing more](bugs/an-interrupted-promotion-freezes-the-standby.md) and a [restore that served an erased card](bugs/a-restore-brings-erased-entities-back.md). Both looked healthy.

| Option | Why not, or why |
| --- | --- |
| Infer it from the shards | Open shards in a closed cluster show a promotion. Nothing shows that erasures are owed, and an open shard has forgotten its stamp. |
| A job's record in the catalog | It needs no new format. But records pass to later standbys and restores, and the read path doesn't see them. |
| Erase before the cluster opens | An erasure needs every shard at one schema, and a closed cluster logs no schema. Nearly every rule of a closed cluster would need an exception. |
| **A field of the map** | The status, the read path, `lately vouch` and `lately standby` all have the map already. |

`shardmap.Takeover` is set before the first shard opens, and cleared after the erasures. A cluster that is created for a backup has it in its first map, and [only the operator clears it](bugs/a-restored-backup-serves-erased-keys.md).

A restore answers no check meanwhile, since it may have undone days of erasures, and nobody waits for it by the second. A promotion answers at once.
It lacks only parts of the erasures of its last seconds, their search may take minutes, and payments wait.
