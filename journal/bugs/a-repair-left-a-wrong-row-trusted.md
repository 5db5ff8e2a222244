# A repair left a wrong row trusted

State: fixed

An independent tester found it in release 1bcdac62, while the other fixes were made. A payment had been sent as an unblock, and another as a block. The repair said "Repaired", and the one card stayed free and the other blocked, with no flag.

**Cause.** A repair passed over tables, since the version before a wrong one is gone.

**Fix.** From rules 8 on it flags each row or deletion that an event of its period has made, unless a true event of that time or later replaces it. It prints how many, with the load that ends the flag. A newer event ends it too.

**Considered and dropped.** Removing the row gives the right answer only if no load and no earlier event had one, and it would let a forced repair from a wrong file empty a blocklist.

**Times that are cut.** A second tester found that an export in whole seconds flagged every row. So the command sends a checksum of each key's last true event, and a row that equals it within that second stays trusted. An earlier release's command sends none, and flags nothing.

**Tests.** `TestARepairFlagsTheRowsThatWrongEventsHaveMade` and `TestARepairInWholeSecondsFlagsOnlyTheRowsThatDiffer`.
