# A column that mostly agrees with an optional field flags a healthy stream

State: open

Found by an independent tester. Release 18b4357 passes, and so does eda9bf6: the fix for gradual renames (380943a) caused it.

**Steps.** Give `card` a counter and a distinct set of `shipping_country`. Every record has the undeclared member `billing_country`, one of four values. One record in five, at random, also has
`shipping_country`, which equals it in 98 of 100. Start `lately consume` five times in turn, and produce 2,000 such records each time.

**Expected.** Complete answers: nothing was renamed, there is no run, and the two columns do differ.

**Seen,** in 3 of 3 runs, at 7 of their 15 starts. After about 250 records the consumer logs "a field seems to have been renamed", and every card, even one with no events, is incomplete until a repair.
Its first advice, `--rename billing_country=shipping_country`, would save wrong members. With the column named `payer`, nothing is flagged.

**Cause.** `standIn.noteBoth` in `internal/ingest/renames.go` takes the member for a copy until it has seen one difference, and each decoder begins anew. About 50 events with both are then enough,
so a column that agrees in 98 of 100 passes for a copy at about every third start of a decoder.

[The fix's own file](an-optional-field-flags-a-healthy-stream.md) counts as a cost only a column that always agrees. That shows too, at every start: an optional `refund_amount` that equals an undeclared `amount`,
in each tenth record, is flagged at record 406. The README and the changelog's upgrade steps should warn of both. `--ignore` prevents the next mark.

**Idea.** In a rename the field's share beside the member falls. Here it is the same from the first record on.
