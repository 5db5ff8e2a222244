# A rename goes unnoticed beside a `oneof`, an envelope, a mark or its old name

State: fixed

Found by an independent tester.

**How it showed.** Four ways, all complete: a `oneof` gave a spend of 100 for 2,000; Debezium's `transaction.id` made 20 transactions 1; a CSV with `__op` merged five lines of an order; a file in which some rows had both names gave 2,000 for 10,000.

**Cause.** Each was an exception to the rule of lacks. One null parent counted for all of a field's columns. The envelope was kept out only beside a null. A null part of an ID was a value in change records. One row with both names excused all the others.

**Fix.** The exceptions are deleted. A parent's null counts only if all the field's columns lie under one, which also catches the rename of the member itself. See [the decision](../ambiguous-records.md).

**Test.** `TestNothingElseStandsInForARenamedColumn`, `TestAFileIsRefusedOnlyIfItIsAmbiguous`.

**Cost.** More files need `--absent` once. A field named `op`, `ts_ms` or `transaction_id` that is meant to come from the envelope needs `--rename`.
