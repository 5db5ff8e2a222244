# The import of late records doesn't always end their flag

State: fixed

**Found by** an independent tester of [the fix that flags them](answers-lack-dead-letters.md), which causes it.

**How it shows.** A run of late records is marked as missing, and the runbook imports the letters, with exit code 0. The entities stay incomplete if the events counted already, as after
a connector's restart from an old offset, or if a shard has over 2,048 of them. Values are right. Nothing prints the repair that would end the flag.

**Cause.** A mark is cleared only when its update is saved, and an import sends none that the ledger holds. Past 2,048, marks go into a filter that only a repair of all entities clears.

**Fix.** A shard's ledger reports the period of its marks, so an import that leaves any prints their repair, as for any other loss.

The flag itself still takes that repair. The filter can't tell which events it stands for, and it bounds the memory of marks that come just when memory is short.

**Test.** `TestAnImportNamesTheRepairForLateRecordsThatStayFlagged` (`internal/tools/backfill`) follows the printed command to a complete answer, in both forms. `TestTheImportOfLateRecordsNamesTheRepairThatEndsTheirFlag` (`internal/proof/e2e`) does so on real processes. They take the place of the tester's case and of a test, which expected the import alone to end the flag.

**Cost.** Every job prints that advice while a shard has any mark, also of an event that a client gave up.
