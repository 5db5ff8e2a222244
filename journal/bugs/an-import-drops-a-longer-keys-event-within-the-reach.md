# An import drops a longer key's event within a repeat's reach, without a flag

State: fixed

Found by an independent tester. It came with the blocklist's entries for doubtful events.

**Steps.** Start three nodes with one shard, a type `card` and a type `pair` with the key `[card, shop]`, each with a count. T is two days ago.

1. Import an event of c1 at s1 a minute before T, and two of c2, 5 and 15 seconds after T.
2. Run `lately erase card c1 --as-of T --reach T+30s`, or `--repeat` with such a line.
3. Import, with `--disjoint`, an event of c1 at s2, 10 seconds after T.

**Expected.** The pair (c1, s2) has a count of 1, or is incomplete, as the manual says of a repeat's longer keys.

**Seen,** in 3 of 3 runs. The card is incomplete, but the pair answers 0, complete. Without c2's events, or before that change, it is incomplete.
It takes only that the event's time lies inside a span of the pair's ledger, as it does on any busy shard.

**Cause.** `erased` in `internal/engine/erase.go` now says `Erased` for such a pair's update, through `holdsKeyErasedAhead`. When the import asks the shard about it, `askIDs` in `internal/tools/history/compare.go`
makes that `isHeld`, so the update is never sent. But only an update that is applied gets its doubt, in `erasedOrExempt`. Earlier the shard called it new, and it was sent without inputs and flagged.

**Fix.** `tryUpdate` in `internal/engine/inspect.go` answers for such an update by its ID and the ledger, as for any other. So the import sends it, and the shard rejects it and notes the doubt. No log entry applies differently.

**Failed try.** A first test imported the earlier file with one more row. It passed without the fix: the span matched the file's first rows, so the import never asked about the last.

**Cost.** If the shard has forgotten that span's IDs, the import needs `--disjoint` or a repair, as it does for the span's other rows.

**Test.** `TestAnImportFlagsALongerKeyWhoseEventWithinARepeatsReachItKeepsOut` in `internal/tools/history`.
