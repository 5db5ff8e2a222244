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
| Judging by each kind's rate alone whether its early silence is natural | It is a guess, and a wrong one is a short value with no flag. |

**That flagged healthy exports.** An independent tester replayed one file of 20,000 payments over 90 days, of which three had the status `stolen`, the first on day 50. The count of all attempts in a day was listed in 11,228 rows, where the
release before listed 228, rightly. So the rate is used after all, but only inside a file: rows of one file nearly always come from one query with one period. A series begins with its file's commonest kind if evenly spread events would wait as long
one time in 100. The count is listed in 228 rows again. Telling kinds apart by which columns they fill was rejected on paper, since a login and a payment may have the same.

**Cost.** A kind that has a file of its own, or no event, or that sets in suddenly, is listed until one window after its first event. The summary names the object and the flag.
If one file joins two periods, and the shorter has so few events that chance explains it, their windows are short and unlisted.

**Test.** `TestAnOldEventOfAnotherKindMakesNoWindowComplete`, `TestARareKindAmongAnExportsOtherRowsBeginsWithThem` and `TestTheUserCanStateWhereTheFilesBegin`.
