# An outcome that returns in a later import is dropped

State: partly fixed

Found by an independent tester.

**How it shows.** IDs are made of a row's key and outcome, and the time comes from the row. One import has failed and pending, and a later one has the return to failed. That is reported as already saved, and the count is short, complete.
A single file that began after the row's insert, with pending, failed, pending, failed, lost its second failure too.

**Cause.** Files were refused only if they reached one ID from two others. A file that begins midway can repeat a whole step, and two imports don't see each other's steps.

**Fix.** Files are also refused if their steps form a cycle. That ends the second case.

**What was considered for the first.** None of these was built.

- [The order of a shard's IDs](../returning-ids.md) serves a stream, but an import saves its rows in any order, so an honest rerun would look like a return.
- With the earlier ID in an event's fingerprint, a return would be a conflict. So would every row that a check has saved, since a check knows no earlier ID.
- Refusing any update that is already saved would refuse every rerun and every overlap of two exports.

Until then, put the change's place in the log into the ID, or import a row's changes together.

**Test.** `TestAFileInWhichAnIDReturnsIsRefused` in `internal/ingest`. `TestKnownAnOutcomeThatReturnsInALaterImportIsDropped` in `internal/tools/backfill` has what is left.
