# A prefetch races with the growth of the pool

State: fixed

Found by the race detector, in CI. The code is that of release 18b4357.

**How it showed.** A node that was being rebuilt in `TestCheckpointsRebuildEveryNodeInTurn` exited for a data race. The test prints only the last 20 lines of a log, which named the applier and no more.
Running that test side by side, with `GORACE=log_path`, gave the whole report once in 60 runs.

**Wrong guesses.** The recent changes to the catalog and to a shard's state, and the entries that an applier reads back from the log. None was involved.

**Cause.** `Table.HintTail` in `internal/engine/dedup` prefetched the place of the next IDs by counting on from the log's tail, past the end of its page. At the end of the pool that `Ref` lay in a region that didn't exist yet,
and `Hints.Add` read the region's address while another loop set it. A prefetch of a wrong address does nothing, so no answer was wrong. Regions have 2 MiB under the detector and 256 MiB otherwise.

**Fix.** The hints end with the page. The other callers of `Hints.Add`, `Pool.Span` and `Pool.Prefetch` pass a `Ref` inside a block.

**Test.** `TestHintsOfTheLogStayInItsLastPage` in `internal/engine/dedup`, which failed before.

**Cost.** None is expected, since the next page is seldom the next in memory. It was not measured.
