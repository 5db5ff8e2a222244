# An upgrade refused imports that could bring no key back

State: fixed

**Found by** an independent tester, before any release had it.

**How it showed.** A cluster that had had 66,000 erasures switched to rules 6. From then on, version 5's commands and gateways could import no earlier history, although no entity could hold another's key.

**Cause.** [A chunk says when its keys were looked up](../erased-keys-in-chunks.md), or that it names none. Version 5 says neither, and the shard took that for a stale lookup under every schema.

**Fix.** The shard takes such a chunk if no key or item can hold any of the fields on its blocklist, since an evicted entry would then have changed nothing.

**Test.** `TestAChunkOfVersion5IsRefusedOnlyIfAnEntityCanHoldAnEvictedKey` (`internal/tools/backfill`).

**Cost.** None. Under other schemas the refusal is needed, and stays. Version 5 reports it as "the shard is starting or being restored", so programs that import must be upgraded before the last node.
