# A column that mostly agrees with an optional field flags a healthy stream

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). No column is compared with a field any more. `--absent shipping_country` says that the field is optional, and also ends the flag of
the records that came before it was given. Test: `TestARecordsLacksDependOnlyOnItAndTheMapping`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 passes, and so does eda9bf6: the fix for gradual renames (380943a) caused it.

**Steps.** Give `card` a counter and a distinct set of `shipping_country`. Every record has the undeclared member `billing_country`, one of four values. One record in five, at random, also has
`shipping_country`, which equals it in 98 of 100. Start `lately consume` five times in turn, and produce 2,000 such records each time.

**Expected.** Complete answers: nothing was renamed, there is no run, and the two columns do differ.

**Seen,** in 3 of 3 runs, at 7 of their 15 starts. After about 250 records the consumer logs "a field seems to have been renamed", and every card, even one with no events, is incomplete until a repair.
Its first advice, `--rename billing_country=shipping_country`, would save wrong members. With the column named `payer`, nothing is flagged.

**Cause.** `standIn.noteBoth` in `internal/ingest/renames.go` took the member for a copy until it had seen one difference, and each decoder begins anew. About 50 events with both were then enough,
so a column that agrees in 98 of 100 passed for a copy at about every third start of a decoder.

**Fix.** A member has to prove that it is a copy, and until then each event with both starts the count again. 30 agreeing events prove it if none has lacked the field before them, since the field's share then falls, as in a rename.
Otherwise it takes 1,000. A column that agrees in 99 of 100 passes that at about one start in 23,000.

Two simpler ways were weighed and not built. Without [the rule for copies](an-optional-field-flags-a-healthy-stream.md), every gradual rename is short and complete until its last producer has changed over.
With only the falling share, so is one during which the consumer restarts.

**What that fix left.** A column that agrees in the first 1,000 events with both flags the stream, as an undeclared `amount` does beside an optional `refund_amount` that equals it. A consumer that starts in the middle of a rename
reads the same records, and there the answers are short, so the flag stays. `--ignore` prevents it.
Reading [earlier records again](a-rename-is-missed-past-its-bound.md) doesn't settle it. If one producer of ten has written both names, and nine only the new one, for longer than the brokers keep records, the whole topic equals the healthy one.
So any rule that spares the healthy stream leaves that sum short by nine tenths, and complete.

**What ended it.** The operator's `--absent` now tells the two apart, whatever the other column holds.

**Cost.** If events lack the field from a consumer's start on, a gradual rename is flagged only after 1,000 events with both names, or at a run without the field. Answers are short and complete until then. The mark still goes back to the first event that lacked it.

**Test.** `TestAColumnThatMostlyAgreesWithAnOptionalFieldIsNoRename` and `TestARenameIsNoticedWhileAProducerWritesBothNames` in `internal/ingest`.
