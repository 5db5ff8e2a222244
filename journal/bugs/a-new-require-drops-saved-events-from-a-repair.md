# A new `require` makes a repair drop events that were saved before it

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Start three nodes, with the fields `card` and `country`, and a counter of each card's events by the minute.

1. Take a backup. Save ten live events of one card, five of them without a `country`.
2. Apply the same schema with `require: [country]`.
3. Restore the backup into new nodes, and follow its steps: apply the schema, vouch, wait, and run the printed repair of the gap with a whole, true export.
4. It is refused: "5 rows are bad. Correct the file, or give --skip-bad-rows to load the others." The rows are true, so give that flag.

**Expected.** All ten events were acknowledged, so the card answers 10, or is incomplete.

**Seen,** in 2 of 2 runs. The repair exits with 0 and closes the gap. The card answers 5, complete. With step 2 left out it answers 10.

With no restore, any period from before the requirement can't be repaired from a true export either. The first refusal offers `--skip-bad-rows`, and the next says that the files lack events and offers `--force`,
which removes the five saved events. No message, and no page of the manual, names the cure that works, which is to take the requirement out for the time of the repair.

**Cause.** A job in `internal/tools/backfill` binds every row under the present schema's `require`, whatever its time, and `refuseBadRows` in `advice.go` gives such rows the advice for unreadable ones.
In a gap the cluster has no count that could show the loss. A repair could waive requirements for rows from before the last change of the schema, or refuse to skip such rows and name the cure.

**Fix.** A repair is refused, also with `--skip-bad-rows` and `--force`, if a row of its period and entities is bad only by a requirement, unless the schema is still the first.
The message names the cure: remove the rows whose events were rejected, and take the requirement out while the others are loaded. See `requirements.go`.

Waiving the requirement was considered and not built. No schema records when a rule was added, and after a restore the change is applied later than all the gap's events. A waiver would also load events that were rightly rejected.

**Siblings.** An import or a fill removes nothing, so both may still skip such rows. Their refusal of bad rows names the same cure.

**Cost.** After any change of the schema, rejected events without a required field must be removed from a repair's files, where `--skip-bad-rows` was enough. While the requirement is out, live events aren't held to it.

**Tests.** `TestARepairKeepsEventsFromBeforeARequirement` and `TestARepairSkipsRowsWithoutARequiredFieldThatItCannotLose` in `internal/tools/backfill`.
