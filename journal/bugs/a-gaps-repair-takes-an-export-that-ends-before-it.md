# The repair of a restore's gap takes an export that ends before it

State: fixed

Found by an independent tester. Release 18b4357 has it too: [the fix for short files](a-repair-takes-a-short-file.md) left it out.

**How it showed.** A card had 2 events before a backup and 8 after it. After a restore and `vouch`, the printed repair was given an export
from before the backup, as a lagging warehouse gives. It exited with 0, and the card answered 2 of 10, complete.

**Cause.** The repair compares its files with the events that the cluster holds. It holds none of those that it lost, so any file passed.

**Fix.** `lostperiod.go` finds the newest gap of a restore or a recovery that the period overlaps. The files must show that they reach it, in one of two ways:

- They have more events in it than a shard's ledger. Only the first schema's types count.
  A first version counted a later type from the time that it was complete, but a tester's fill moved that time back without adding to the ledger's counts, and the short export passed again.
- They have a row, inside the period or after it, that is over a minute newer than the loss, or newer than the cluster's return. A row from the future doesn't count.

Otherwise the repair is refused until it gets a newer export or `--events`. The rerun of an interrupted repair is exempt, since its first run may have loaded the lost events already.

**What is left** is [inherent](../inherent-limits.md): an export that breaks off inside the gap, or lacks some of its events, passes unless `--events` is given.
So does one with a row in the gap that the cluster had rejected. The manual advises `--events` for every repair of lost events.
The rule doesn't cover a stream's lost records, given-up events, or a gap that over 64 other losses have merged with another.

**Not chosen.** Requiring `--events` for every gap would stop the last step of the released runbook, even with a true export.

**Cost.** A cluster that lost no event, and whose export has no later one, needs `--events`. `TestNoRepairMakesAnUndoneErasureComplete` is such a case, and now gives it.

**The second fix.** That choice was wrong. An independent tester gave the printed repair an export with 3 of a card's 10 payments, one of them from inside the gap, and the card then had 3, complete. No property of the files shows that they are whole.
So the rule above is gone, and a repair of all entities needs `--events` wherever a shard has missed events: after a restore or a recovery, and also for a stream's losses, given-up events and unfinished imports. The printed commands have the flag. A runbook without it is refused, and nothing changes.

**Tests.** In `internal/tools/backfill`: `TestAGapsRepairRefusesAnExportThatLacksAnyOfItsEvents` and `TestARecoverysRepairNeedsACount`.
`TestAGapThatLostNothingCanBeRepaired` follows the cure, and `TestAnInterruptedRepairOfAGapCanBeRunAgain` the reruns.
