# A time field had to have the format of the event's time

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** Debezium gives a change's time in milliseconds, and a PostgreSQL `timestamp` in microseconds. The refusal of `paid_at` advised `--time-format microseconds`, and with that the time was refused.

**Cause.** One format read all times.

**Fix.** `--time-fields paid_at=microseconds` gives one field its own, and each refusal of a field advises that form. Guessing a field's unit from its size was rejected: a wrong guess moves a refund by decades, with no flag.

**Test.** `TestTheAdviceForATimeFieldLeavesTheTimeAsItIs` in `internal/ingest`, which follows the advice.
