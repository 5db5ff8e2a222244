# An outcome that returns in a later import is dropped

State: fixed

Found by an independent tester.

**How it shows.** IDs are made of a row's key and outcome, and the time comes from the row. One import has failed and pending, and a later one has the return to failed. That is reported as already saved, and the count is short, complete.
A single file that began after the row's insert, with pending, failed, pending, failed, lost its second failure too.

**Cause.** Files were refused only if they reached one ID from two others. A file that begins midway can repeat a whole step, and two imports don't see each other's steps.

**Fix.** Files are also refused if their steps form a cycle. That ends the second case. For the first, an import is refused unless each update that can return has its row's earlier changes in the same files, back to the insert.
Every accepted import then sees any return, in whichever order the imports come. An ID with the change's place in the log, a version or a time can't return, and the manual's recipe now has that place.

An independent tester found two times that do return: a row's `order_time` without the row before, which no update changes, and a `settled_time` that goes back to null. Neither passes now.

**What else was considered.** None of these was built.

- Refusing every ID without a place in the log, in streams too, would have let [the order of IDs](../returning-ids.md) be deleted. But running streams have such IDs, and a stream that shares its IDs with checks can have no other. It flags its returns, so it would lose a right reading.
  A repair and a replay see all the events of their period, and need no refusal either.
- [The order of a shard's IDs](../returning-ids.md) serves a stream, but an import saves its rows in any order, so an honest rerun would look like a return.
- With the earlier ID in an event's fingerprint, a return would be a conflict. So would every row that a check has saved, since a check knows no earlier ID.
- Refusing any update that is already saved would refuse every rerun and every overlap of two exports.

**Test.** `TestAFileInWhichAnIDReturnsIsRefused` and `TestAnImportNeedsAllEarlierChangesOfARowWhoseIDCanReturn` in `internal/ingest`. `TestAnOutcomeThatReturnsInALaterImportIsRefusedOrCounts` in `internal/tools/backfill`.

**Cost.** An import of one day's changes under the old recipe is refused, until its ID has the place or `--verbatim` says that the outcome never returns.
