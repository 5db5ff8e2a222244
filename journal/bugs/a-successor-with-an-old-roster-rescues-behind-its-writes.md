# Twenty trusted attempts passed a limit of ten, since a successor went by an old roster

State: fixed

**Found by** an independent tester, in release 1bcdac62.

The planned successor was cut off from the primary while the roster gained the third copy. The primary then crashed with ten `pending` attempts on a card. Ten checks that saved first all got a trusted 10.

**Cause.** The winner had its log from a poll's reply, and had applied none of it. Its first entry took only the batches of holders on the roster that it had applied, and so saved nothing.
It logged the waiting writes, then the rescue behind them, and ended its flag as if the rescue were ahead. A check that saves first counts only what is applied.

**Fix.** The first entry also takes an unlisted holder's batches, if their updates are on time by the log's last stamp. The roster was only there to keep out updates whose IDs are forgotten, and those aren't.
A later rescue ends the flag early only if no write of the epoch is ahead of it.

**Test.** `TestASuccessorWithAnOldRosterSavesPendingEventsAheadOfItsWrites`, in the simulator. Its first version passed without the fix, since the successor applied the roster while it polled.

**Cost.** None in steady work.
