# Records that never reached a mirror are missing, unflagged

State: fixed

Found by an independent tester.

**How it showed.** The first topic got 20 payments that were neither read nor mirrored. After the move the card had 10 of 30, trusted. And one old record with a fast clock let a mirror pass that was 30 minutes behind, or made 50 saved events dead letters in a whole one.

**Cause.** `--mirror` stated what nobody can know of a lost topic. The brokers' search by time finds the first record that new, wherever it lies.

**Fix.** A move marks the time from the stream's clock to the move, before any shard moves. `--mirrored-until` states that a planned move lost nothing. It takes a time, since a plain switch would stay in the deployment until the next, unplanned move. A mirror is judged by the last 32 records of each partition, without those from the future. Events far behind the mirror's clock are skipped until it has passed the move.

**Test.** `TestAMoveFlagsWhatMayNotHaveReachedTheMirrorUntilARepair`, `TestOneFastClockNeitherPassesALaggingMirrorNorSpoilsAWholeOne`.

**Cost.** An unplanned move needs a repair, also with `--carries-all-events`. No real mirroring tool was tried.
