# A row that met `delete` was set

State: fixed

An independent tester found it in release 1bcdac62. It showed in two ways, and both blocked a card that should have been free, trusted:

- With `delete: {status: {not: blocked}}`, a load set the rows whose status was empty. As an event, the same values deleted the row.
- With `delete: {revoked_at: {exists: true}}`, an event whose `revoked_at` couldn't be derived set the row.

**Cause.** A load excused any row that met `delete` without a value, so that a plain list of keys could be loaded. And the encoder tested `delete` on the row as it is stored,
where an unknown value is absent and a long string is abbreviated, though it tests `where` on the whole row.

**Fix.** A load excuses only a file that has no column for the tested fields. JSON shows its columns only at its end, so the command keeps such lines until then.
It also refuses a row whose tested field can't be derived. The encoder tests `delete` on the whole row, and a deletion lacks no value, so it flags nothing.

**Cost.** None on the live path. An export with such rows is now refused, with their lines.

**Tests.** `TestARowThatMeetsDeleteByAnEmptyValueIsRefused` and `TestAnUnknownValueStillDeletesARow`.
