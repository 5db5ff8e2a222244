# A lack of descriptors counted as damage

State: fixed

**Found by** lowering a running node's limit on open files for four seconds. Data files make that limit easier to reach, since each takes a descriptor.

**How it showed.** All four of the node's copies called themselves damaged, and stayed so. Such a copy merges and purges nothing until it has fetched its whole shard again, which a single node can't do.

**Cause.** The daily verification opens each file anew, and took any failure to open one for damage.

**Fix.** `EMFILE` and `ENFILE` only end that pass.

**Tests.** `TestALackOfDescriptorsIsNoDamage` (`internal/store`).
