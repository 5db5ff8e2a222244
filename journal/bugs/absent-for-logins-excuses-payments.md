# The `--absent` for logins hides a rename in payments

State: fixed

Found by an independent tester.

**How it showed.** After the dry run's `--absent card_id`, a card with 40 payments had 20, trusted.

**Cause.** `--absent` could name only a field, so it excused every record.

**Fix.** It takes a kind too, as `card_id:type=login`, and dry runs, logs and alerts print that form. See [the decision](../ambiguous-records.md).

**Test.** `TestAnAbsentForOneKindOfRecordEndsOnlyThatKindsFlag`, `TestNothingElseStandsInForARenamedColumn`.

**Cost.** Under rules 6, a field's bare name also ends the notes of its kinds. A new kind of record that lacks the value is flagged until it is named too.
