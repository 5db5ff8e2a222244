# The erasure of a type that was then dropped keeps a promotion or a restore from finishing

State: fixed

Found by an independent tester, in the change that made a promotion repeat erasures. No release had it.

**How it showed.** A device was erased, its type was dropped, and the region was lost. `lately promote` failed on every run and asked for a later schema, of which there was none. `lately vouch` was refused. A restore asked for a later schema too, and then failed on an erasure that it had just repeated, since that schema dropped the type.

**Cause.** Both commands repeated every erasure in their part of the log, even one that the cluster had whole, and took any refusal to mean that the schema was too old.

**Fix.** An erasure is left out if every shard has loaded its last command. A run that stops for want of a type records in the catalog the version of the schema before which it has repeated all, so each run gets further, even if one name has had two keys. The error names the type and its key.

Skipping every erasure of a dropped type was rejected: a shard may have stopped before the erasure, and still name the key in other entities. The end of the erasure on the key's own shard is no proof either, since the shards' clocks differ.

**Test.** `TestATakeoverFinishesThoughAnErasedTypeWasDropped` in `internal/proof/e2e`.

**Cost.** One more field of the map, under rules 6.
