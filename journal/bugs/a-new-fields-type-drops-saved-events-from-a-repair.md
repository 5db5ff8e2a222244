# A repair skips saved events whose value doesn't fit a field that was declared later

State: open

Found by an independent tester. It is a sibling of [the bug with a new `require`](a-new-require-drops-saved-events-from-a-repair.md), whose fix doesn't reach it. Release 18b4357 has it too.

**Steps.** Start three nodes, where `card` has a count, and take a backup.

1. Save ten events of c1 with an undeclared `zip`: five with `10115`, and five with `SW1A 1AA`.
2. Declare `zip: int`. The count is 10.
3. Restore the backup into new nodes, apply that schema, and vouch.
4. Repair the gap from an export of all ten. It says "5 rows are bad. Correct the file, or give --skip-bad-rows", so give that.

**Expected.** 10, a flag or a refusal. The file is whole and true, and the cluster had confirmed every event.

**Seen,** in 2 of 2 runs. The repair exits with 0, and the count is 5, complete. With `zip: string` it is 10.
To save time, those runs had late events, and repaired and asked about only the gap's first seconds.

**Cause.** `mayPrecedeRequirement` in `internal/tools/history/requirements.go` takes a bad row for one that may have been saved only if its error is a `RequirementError`.
An earlier schema also accepted a value that doesn't fit a field whose `AddedIn` is above 1.

**Test.** `TestKnownARepairKeepsEventsFromBeforeAFieldsType` in `internal/tools/history`.
