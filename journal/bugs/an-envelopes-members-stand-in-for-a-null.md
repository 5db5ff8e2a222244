# A change record's other members reject or fill a row's NULL

State: fixed

Found by an independent tester. Release 18b4357 has it too. The records were model-written, and no real connector was run.

**How it showed.** Under the manual's mapping for updates, 20 updates set a `decline_code` to NULL. Each was a dead letter, since `before.decline_code` had a value, and the card's sum was 0 of 200, complete.
An insert with a null `name` was rejected for `source.name`. And `transaction.id` filled a null `transaction_id`, so a set had 50 members where there were none.

**Cause.** The JSON reader rejects a record that lacks a field and has its name elsewhere, and takes a column whose name differs only in punctuation. Neither rule knew of envelopes.

**Fix.** `internal/ingest/besiderow.go`. Once a record is recognised as a change, the members beside its row are no evidence of a lost field, for that rule, the survey or the rename watch, and a null in the row wins over them.
A column that `--rename` names is still read. A delete's `before` stays evidence, since it holds the row.

**Considered, and not built.** Letting any null win over a looser name would drop the value of an ordinary `{"card_id": null, "cardId": "c1"}`.

**Cost.** A row that has no `transaction_id` at all, not even a null, still takes `transaction.id`, as the manual's rule for names says. Give `--ignore transaction` for an export that leaves nulls out.
In a home-made envelope, a field that is only inside `source` now gets a note or a warning that it is missing, and no rejection. Name it with `--rename`.

**Test.** `TestAConnectorsMembersNeitherFillNorRejectARowsNull` in `internal/ingest`.
