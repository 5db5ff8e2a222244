# The import of late records doesn't always end their flag

State: open

**Found by** an independent tester of [the fix that flags them](answers-lack-dead-letters.md), which causes it.

**How it shows.** A run of late records is marked as missing, and the runbook imports the letters, with exit code 0. The entities stay incomplete if the events counted already, as after
a connector's restart from an old offset, or if a shard has over 2,048 of them. Values are right. Nothing prints the repair that would end the flag.

**Cause.** A mark is cleared only when its update is saved, and an import sends none that the ledger holds. Past 2,048, marks go into a filter that only a repair of all entities clears.

**Lead for a fix,** untried. Have the import name the period that is still marked, and clear the marks of rows that it finds saved.

**Test.** `TestKnownTheImportOfALargeRunEndsItsFlag` (`internal/tools/history`).
