# A load that had filled the memory kept the right one out

State: fixed, unless the right snapshot is large and the table has had none like it

Found by an independent tester, in release 1bcdac62.

**How it showed.** An export of 1.2 million wrong rows took nodes of 128 MiB into their reserve, and was stopped. The right snapshot of 1,000 rows was refused, so the table stayed flagged and all imports stayed refused.

**Cause.** A load's rows were refused as an import's are. Only the end of a load with `--replace` frees the rows that it lacks.

**Fix.** A shard knows how many rows a load has in all, and how many the last replacing one had. A replacing load may now use the reserve in two cases.
It fits whole into an eighth of the reserve, or it has at most an eighth more rows than the last, and the primary has used under three eighths of its reserve.

| Other designs, not built | Why not |
| --- | --- |
| Admit the rows of known entities | The right snapshot has some new keys too, and a wrong one for known cards would take the reserve. |
| An allowance for each load | Each retry of the wrong load would take another, until live events were refused. |
| Remove the wrong load's rows first | It needs a new state in the shard and in its files. Existing state can only empty the whole table. |

**Cost.** A usual reload may take three eighths of the reserve from live events. The refusal of all new entities begins at half.

**What is left.** A snapshot that meets neither case still needs more memory, or an empty load first, as `tables.md` says. That includes one that follows a wrong snapshot of the usual size which has used up those three eighths.
`TestKnownALargeRightSnapshotStaysOutAfterAWrongLoad` shows the rule that refuses it.

**Tests.** `TestTheRightSnapshotReplacesOneThatHasFilledTheMemory` in `internal/proof/e2e`, and `TestOnlyASnapshotThatMayEndAShortageUsesTheReserve` in `internal/pressure`.
