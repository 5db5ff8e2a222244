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

**Cause.** `erased` in `internal/engine/erase.go` now says `Erased` for such a pair's update, through `holdsKeyErasedAhead`. When the import asks the shard about it, `askIDs` in `internal/tools/backfill/compare.go`
makes that `isHeld`, so the update is never sent. But only an update that is applied gets its doubt, in `erasedOrExempt`. Earlier the shard called it new, and it was sent without inputs and flagged.

**Sibling.** The erased entity itself had the same hole. The repeat's own doubt hides it, until a repair of that minute settles the doubt. A later import then skipped the event, and the entity answered 0, complete.

**Fix.** An import asks with `InspectUnmatched` about the updates that the ledger doesn't show to have been taken. If the shard would note a doubt on rejecting one, and doesn't know its ID, it answers as for any other update.
So the import sends it, and the shard rejects it and notes the doubt. The search for erased keys still asks with `InspectUpdates`, since it must learn of every rejection. No log entry applies differently.

**Failed try.** A first test imported the earlier file with one more row. It passed without the fix: the span matched the file's first rows, so the import never asked about the last.

**Cost.** If the shard has forgotten that span's IDs, the import needs `--disjoint` or a repair, as it does for the span's other rows.

**Tests.** `TestAnImportFlagsALongerKeyWhoseEventWithinARepeatsReachItKeepsOut` and `TestAnImportFlagsAnEntityWhoseEventAfterItsErasureItKeepsOut` in `internal/tools/backfill`.
