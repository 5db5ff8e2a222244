# An entity's repair clears a given-up event's mark from a file that lacks a column

State: fixed

Found by an independent tester. [The fix for a gap's repair](a-gaps-repair-takes-a-file-without-a-column.md) didn't reach it. Release 18b4357 has it too.

**Steps.** Start three nodes and a gateway. `card` has a count and a sum of `refund`, by the second.

1. Import a payment of c1, without a refund.
2. Kill two nodes. Send the gateway a check that saves after, with a refund of 700 for c1. Wait until it logs that it gave the event up, and start the nodes. c1 is now incomplete.
3. Once the event is 5 minutes old, run `lately repair --entity card --key c1 --to TIME`, with a CSV file that has both events and no column `refund`.

**Expected.** A refusal: "Each file needs a column for every field that an object uses". The repair of that period from the same file is refused.

**Seen,** in 2 of 2 runs. The command notes the missing column and exits with 0. The sum of refunds is 0, complete.

**Cause.** For a repair of entities, `checkColumns` in `internal/tools/backfill/columns.go` returned after it had listed what they hold, before it looked at the losses.
But `endRepair` in `internal/engine/repair.go` clears those entities' marks of missing events.

**Fix.** Both kinds of repair follow one rule: if the period overlaps a loss of events on a shard that is repaired, each file needs a column, or `--absent`, for every field that a repaired object uses.
A repair of entities needs no column that only other types use.

**Cost.** A shard's ledger doesn't say whose events were given up. So the rule also holds for an entity that only shares a shard with such a loss.

**Test.** `TestAnEntitysRepairNeedsEachColumnOfAGivenUpEvent` in `internal/tools/backfill`.
