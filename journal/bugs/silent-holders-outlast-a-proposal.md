# Silent holders of the catalog outlasted a proposal

State: fixed

**Found by** a code review of an earlier fix, which had given only a recovery's proposals more time.

**Cause.** A node called the catalog's holders in turn, for 2 s each, and a proposal has 5 s. With three silent holders ahead of the primary, as after a recovery of the catalog, any change failed.

**Fix.** `atCatalogPrimary` calls the likeliest holder, and all the others together once that has failed or has taken 250 ms. Only the primary takes a command, and each may be repeated safely. A recovery has no time limit of its own for proposals.

**Test.** `RECTEST` in `internal/server`, which came with the earlier fix, passes unchanged.

**Cost.** While the primary is slow, each proposal makes up to four more calls, which are refused.
