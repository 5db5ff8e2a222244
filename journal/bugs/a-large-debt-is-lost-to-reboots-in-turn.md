# Large refused attempts vanished when the machines rebooted in turn

State: fixed, before any release

**Found by** an independent tester's reading. With attempts of 24 KB, a dead gateway and three reboots, 2 of 8 cards lacked their attempts in complete answers.

**Cause.** A primary gives its [debts](../debts.md) again to holders that have lost their memory. It passed over any of more than 16 KiB, a limit that was meant for folded marks.

**Fix.** The limit applies only to debts with marks.

**Test.** `TestNewHoldersAreOfferedALargeDebtOfUpdatesButNotOfMarks`, in `internal/replicaset`. The simulator's mark files are too small for such a debt.

**Cost.** Larger batches for a few heartbeats after a holder returns.
