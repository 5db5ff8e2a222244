# An import that was resumed after a fill doubled a new object, or left out a new type

State: fixed

**Found by** an independent tester.

**How it showed.** An import was interrupted, an object was added and filled, and the import was run again. With `--disjoint`, the object then had 602,914 events for 310,000. A new entity type had 40 of 140. Both were complete.

**Cause.** A rerun repeats its first run's plan, and the fill had outdated that. `--disjoint` was no longer true for the filled object. And a rerun leaves newer types out, which is right only while they are incomplete.

**Fix.** A fill is refused while such an import is unfinished, and says to finish that first. The rerun checks too, since `--force`, `POST /v1/filled` and earlier releases pass that guard: it is refused, and prints a repair. That check alone was the smaller fix, but its cure needs an export of the import's whole period.

**Test.** `TestAFillWaitsForAnImportThatItWouldSpoil` follows both cures (`internal/tools/backfill`).

**Cost.** A fill may have to wait for an import.
