# A new column took a field over, and an unset field hid its successor

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** In three ways.

- A stream read `account_id` from `accountId`. The producer added an `account_id` with another value, and an account had 10 of 20 attempts, complete.
- A producer deprecated `amount_cents` for `amount.cents`. A spend of 2,100 was 100, complete.
- With the advised `--rename amount=amount,total=amount`, every proto3 record was a dead letter.

**Cause.** The exact name won without a look at the others, and an unset field's 0 counted as a value.

**Fix.** `rivals.go` has one rule for all formats. An unset field gives way, as a null does. A second column that differs from the exact one makes the record ambiguous: it refuses a file or a new stream, and flags an established one until `--ignore` or `--rename`.

Rejecting such records, as the manual had it, was the other option. Then an upgrade would have sent every record of a healthy stream with `merchant_id` and `merchant.id` to the dead letters. With a flag nothing is lost, and `--ignore` ends it. Refusing a CSV or Parquet header with both names was simpler, but nested exports often have both with equal values.

**What remains.** A name that begins with punctuation, such as `_id` or `@type`, gives way without a flag. Databases and envelopes put those beside an event's own `id` and `type`.

**Test.** `TestASecondColumnThatFitsAndDiffersIsAmbiguousInEveryFormat`, `TestAStreamFlagsASecondColumnUntilItIsIgnored` and `TestAnUnsetProtobufFieldGivesWayToAValue` in `internal/ingest`.
