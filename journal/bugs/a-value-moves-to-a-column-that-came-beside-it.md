# A value moves to a column that came beside it

State: [a limit](../inherent-limits.md)

Found by an independent tester.

**How it shows.** A producer writes `card` and `card_token` for a while, with unlike values, and then leaves `card` null. Files and streams take the later payments for ones without a card, with no refusal and no flag.

**Cause.** A column that has come beside a field [is no new name of it](an-export-with-an-optional-field-is-refused.md), unless its values are copies or defaults.

**Why it is a limit.** An export in which guests have no `customer_id` and have a `customer_email` has the same rows, and must be read. [Tests of names, of values and of order](../ambiguous-records.md#a-null-beside-an-undeclared-value) were weighed on paper, and each refuses that export or misses a gradual rollout.
Only the user knows which it is. A field in the schema's `require` makes such a record invalid.

**A second reader** weighed two more rules on paper, and agrees.

| Refuse if | The healthy export that it refuses |
| --- | --- |
| a value that came beside one key returns beside a null | A customer pays once by card and once by transfer, under one reference. |
| the field is null in all rows from some point on | The export is sorted by the way of paying, or the shop stops taking cards. |

**Test.** `TestAValueThatMovesToAColumnBesideItLooksLikeAHealthyExport` in `internal/ingest` builds a switch, a partial change and a gradual rollout. Each has the same bytes as a healthy export, which is read.
