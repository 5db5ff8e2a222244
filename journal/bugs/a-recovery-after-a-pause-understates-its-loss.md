# A recovery from a paused primary understates its loss

State: fixed

Found by an independent tester.

**How it showed.** A primary's machine was suspended, the two other nodes went on, and both were then lost for good. The first woke while a caller posted to it. After `lately recover` and `lately vouch`, a window with `until` over the lost events gave 0 of 10, complete.

**Cause.** The lost period began five minutes before the survivor's last write. But a primary that wakes logs writes for a moment before it notices that it was replaced, and the recovery commits those. So its last write came after everything that was lost.

**Fix.** The recovery's entry also extends the loss back to the survivor's last applied entry, less the five minutes. An applied entry is committed, so every lost one follows it. The entry uses the existing command that extends a loss, so it needs no new rules and works before an upgrade's switch too. A stamp inside the command that accepts the loss would have needed both.

**Test.** `TestARecoverysLossBeginsBeforeTheSurvivorsUncommittedEntries` in `internal/proof/sim`.

**Cost.** If the survivor has restarted and has applied less than it had logged, the period to repair is longer by that much.
