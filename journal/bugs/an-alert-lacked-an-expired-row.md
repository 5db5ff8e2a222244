# An alert lacked a table's row that had expired since its event

State: fixed

**Found by** the author of the alerts' fixes, by reading the code.

**How it showed.** A card's block lasted an hour. A payment came just before it ended, and the consumer checked that payment just after. The table had no row, trusted, so no alert was sent.

**Cause.** An alert's windows start before its event. A table has no window, and gave its row as of the check.

| Option | Verdict |
| --- | --- |
| Call such a record undecided | No shard can tell an expired row from none, so every record without a row would be. |
| Ask for a longer `keep`, as for windows | That `keep` is the rule itself: live checks would block for longer. |
| Read an expired row if the sweeper has left it | The answer would depend on the copy, and a row that comes late is never stored. |
| **Keep a row for 10 minutes more, and ask from the event** | Chosen. |

**Fix.** From rules 8 on, an alert's ask of a table has a fixed start, one `keep` before its event. Only such an ask reaches an expired row. An erasure removes that row like any other.
Copies trim at different moments, so the upgrade cuts off the rows that have expired by then.

**Cost.** An expired row takes its memory for 10 minutes more. A shard with tables begins an era at the upgrade, as at a change of the schema. Until the upgrade has ended, alerts are as they were.

**Tests.** `TestAnAlertFindsTheRowThatATableHadAtItsEvent` and `TestCopiesAgreeOnARowThatExpiredBeforeTheUpgrade` in `internal/engine`, `TestAnErasureReachesARowThatIsKeptForAlertsPastItsExpiry`, and with real processes `TestAnAlertHasARowThatHasExpiredSinceItsEvent`.
