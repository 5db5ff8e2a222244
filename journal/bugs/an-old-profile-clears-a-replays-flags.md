# One old row of another kind makes a replay call short windows complete

State: fixed

Found by an independent tester.

**How it showed.** An export had 45 days of payments, and a second file one profile of a year ago. 30 of 45 counts were short, and not in `lately_incomplete`.

**Cause.** One time, the first arrival of all files, stood for the beginning of every object's history. [An earlier fix](one-import-clears-a-replays-flags.md) had moved that time, and kept the assumption.

**Fix.** Each object has its own beginning (`internal/tools/replay/history.go`): the first arrival that it takes, or that of the last kind of event to appear among those that it takes.
`--since` lets the user state one instead.

| Option | Why not |
| --- | --- |
| Only the first event that the object takes | An object without a filter, such as all of an account's actions, takes the old profile too. |
| The latest beginning of any file | An export with a file for each day would be flagged throughout. One file can also hold both kinds. |
| A kind for each value of the field | The first payment from a rare country would flag all before it. Only values that a filter names are kinds. |
| Judging by each kind's rate whether its early silence is natural | It is a guess, and a wrong one is a short value with no flag. |

**Cost.** A rare kind can't be told from a file that begins late, so its objects are listed until one window after its first event. The summary names the object and the flag.

**Test.** `TestAnOldEventOfAnotherKindMakesNoWindowComplete` and `TestTheUserCanStateWhereTheFilesBegin`.
