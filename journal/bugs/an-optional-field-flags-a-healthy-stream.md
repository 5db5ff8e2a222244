# A run of events without an optional field flags a healthy stream for its whole past

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). Other columns are no evidence any more. A field that is `--absent` never flags a stream, in any run and beside any column. A null has [a rule of its own](../ambiguous-records.md#a-null-beside-an-undeclared-value).
A lack that nobody has explained flags only the objects that needed it, from its first record, and `--absent` ends that flag with no repair. So a gradual rename that converts its values is flagged at
once too. Tests: `TestARecordsLacksDependOnlyOnItAndTheMapping` and `TestAFileIsRefusedOnlyIfItIsAmbiguous`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 passes, and so does 079a61c: the fix for a rename that begins with both names (9ee6035) caused it.

**Steps.** Give `card` a counter and a distinct set of `merchant`. Every record has the undeclared member `merchant_category`, and all but cash withdrawals have `merchant`.
Produce 2,000 events over the last 20 hours, each fiftieth a withdrawal, and let `lately consume` read them. Then produce 40 withdrawals in a row.

**Expected.** Complete answers: nothing was renamed, and every count is right.

**Seen,** in 3 of 3 runs. The consumer logs "a field seems to have been renamed", from 20 hours ago to now, and every card, even one with no events, is incomplete until a repair of all that time.
With the 40 spread among payments, nothing is flagged.

**Cause.** `WatchForRenames` in `internal/ingest/renames.go`. An event with both names no longer clears the member, so about 32 events in a row convince it, however long both have come together.
That cost is noted in [the rename's file](a-producer-renames-a-field.md). Its reach is not: an event with both resets `count` but not `since`, so the mark goes back to the first event without the field
that this decoder ever read, which can be weeks. `--ignore` prevents the next mark, and doesn't end this one.

**Failed try.** At first an event with both names reset `since` too, so that the mark covered only the run. The run still flagged the stream. Worse, if producers changed over one by one, the events that lacked the field
before the last one with both names were never marked, and nothing was flagged for as long as one producer wrote both.

A second try also passed over each value that had come with several values of the field, as a country does with merchants. An independent tester then replaced `amount` with a rounded `amount_eur`, which is such a column too,
and 7,000 events were missing from a complete sum. A short answer is worse than a false flag, so that rule is deleted.

**Fix.** The values often tell the two apart, so the decoder looks at them.

- A member that has always been a copy of the field, also in cents, and [in enough events](a-column-that-mostly-agrees-flags-a-healthy-stream.md), is the field. Events with both then excuse nothing, and about 30 without it convince, however they are spread.
- A value that has come only without the field while others came with it, as `cash` does here, stands for none of the field's values.
  Events with such a value don't count, unless ten times as many in a row lack the field: about 300 for a common one.
- Whatever convinces, the mark goes back to the first event that had only the member.

**What that fix left.** A member that is no copy, may be a name's ID, or a rounded amount. It may as well be a second column beside an optional field, and the records are the same bytes.
Only a run decides then. So such a rename is short and complete until its last producer has changed over, and is then marked from its start. And a run without the optional field flags such a stream from the first event that lacked it.
`--rename` or `--ignore` settles both.

It takes no run if the column only ever comes in the field's place, as a guest's `customer_email` does for `customer`. About 30 such events then flag the stream, as one producer of many that renames the field must.

**A regression that it left too,** found by an independent tester. Payments have `amount`, an optional `tip_amount` and `cart.amount`, and views have only `cart.amount`. The stream is flagged as if `tip_amount` had been renamed,
even after 12,000 payments, and a new stream or a file is refused. With `cart.total_amount` all is well, and `--ignore cart.amount` settles it.
The cause is [the fix for a hidden rename](a-namesake-rejects-an-event-that-needs-no-such-field.md): `releaseNamesakes` shows `cart.amount` to the survey and the watch only in records that lack `amount`, so they never see it beside `tip_amount`.
The records do tell this case apart, so it can be fixed. To undo that fix would bring back a short sum with no flag. To release the namesake in records that have the other field was not tried:
the survey would then also weigh it for every other missing number, and could refuse files that pass today.

**Why no rule could fix the rest.** Take these records: `amount` beside `amount_unit`, missing from each fiftieth event, and then from 40 in a row. They come from a healthy producer with 40 events that have no amount.
They also come from one that has stopped writing `amount` and meant the other column to replace it, since a conversion may map many values to one. A consumer sees only the records, so it flags both or neither, and the second is a short answer.
Likewise, the events that lack the field during a converting rename are those of an optional field at the same share. Only the operator knows, and says so with `--rename` or `--ignore`.

**What ended it.** We stopped guessing, and ask the operator: every lack of a needed value is flagged until `--absent` explains it. That covers the column in the field's place and the namesake as well.

The rules were also removed one at a time, in search of fewer: the table of values, the long run, each of the two proofs of a copy, the need for a proof, and the allowance for a rare field. Each removal failed a test of
a rename or of a healthy stream, so all stay.

**Cost.** A hash for each event that has a member of a similar name, and up to 1,024 remembered values for each such member.
An optional field that always equals another column flags its stream, until that column is given to `--ignore`.

**Test.** `TestARunOfAKindThatNeverHasTheFieldTakesTenTimesAsLong`, `TestAFieldThatGivesWayToARoundedColumnIsNoticedSoon`, `TestARenameSaysFromWhenToRepair` and `TestAGradualRenameIsMarkedFromItsFirstEvent` in `internal/ingest`.

**A second check.** Deleting the second try also weakened `TestARunWithoutAnOptionalFieldIsNoRename`, which had demanded no flag before 10,000 events in a row. An independent review found that one of its cases had been cut to 40 events.
The other had become a test that demands the flag after about 300, though that stream is healthy too. An expected-to-fail test then got both cases again, as strict as they had been. They were flagged after 32 and 320 events.
