# After a power cut, checks without an event were trusted until the shard was marked

State: fixed

**Found by** independent testers, in release 1bcdac62. It showed for 0.1 s after a power cut, and for 40 s after `lately give-up`, which said "with nothing lost" while 2 to 8 `pending` events were.

**Cause.** A primary that couldn't rule out a loss gave only `may_miss_concurrent`, which a check without an event never gets. Secondaries and stand-ins gave nothing.

**Fix.** Such a primary makes every answer incomplete, as `pending_lost`, until it has the missing tail or has applied its mark. Any other copy does so while the applied roster lists a memory that is known to be gone, and the holders that
answer don't rule out a loss. The mark's entry empties the roster, so on each copy one flag ends as the other begins. `give-up` now says what may be lost.

Waiting in place of the flag would have stopped the shard for 40 s. A provisional mark in the log would not have covered the copies that answer before any election.

**Tests.** `TestNoCopyTrustsAnAnswerBetweenALossOfPendingEventsAndItsMark` and `TestOneMachinesLossOfItsMemoryMakesNoAnswerIncomplete`, in the simulator. Its oracle allows this flag only once some machine has lost its memory.

**Cost.** The host reads a copy's roster after each task. While one machine has rebooted and a second is silent, answers are incomplete even if the second returns with every event.
