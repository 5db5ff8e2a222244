# A repair skips saved events whose rows a later field makes ambiguous

State: fixed

Suspected from the code, and then shown on three nodes. It is a sibling of [the bug with a new field's type](a-new-fields-type-drops-saved-events-from-a-repair.md).

**Steps.** Take a backup, and save ten events of c1. Five have undeclared members: both `Zip` and `ZIP`, or `billing.zip`, or a `zip` with two backslashes.
Restore the backup, declare `zip: string`, vouch, and repair the gap with `--skip-bad-rows` from an export of all ten. For `billing.zip` an object uses the field, and the backslashes are in a CSV file.

**Seen.** The repair exits with 0, and the count is 5, complete. Without the new field it is 10. To save time, the events were late, and only their seconds were repaired.

**Cause.** The readers of JSON and CSV replaced a row's error by their own doubt about it, which was never an `ingest.NewRuleError`.

**Fix.** A doubt about a field that was declared after the first schema is such an error, so a repair refuses to skip the row. So is a nested member with a missing field's name once the schema has changed at all,
since that doubt begins when an object uses the field. The row's message names the flag that settles it. A row with another fault, which no schema accepted, can still be skipped.

**Cost.** Such rows need that flag, or must be removed from the file, where `--skip-bad-rows` was enough.

**Test.** `TestARepairKeepsEventsThatALaterFieldMakesAmbiguous` in `internal/tools/backfill`.
