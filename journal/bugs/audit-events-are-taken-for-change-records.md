# Ordinary events with `op`, `source` and `before` were refused as change records

State: fixed

Found by an independent tester.

**How it showed.** An audit event such as `{"op": "change_email", "source": "web", "before": {...}, "after": {...}}` was a dead letter or a bad row,
"a change record of an unknown kind", and no flag helped. So was a ledger's row with those columns and an empty `before`. The last release counted both.

**Cause.** The [fix of change records](changes-count-as-events.md) took any `op` beside a `source` of any kind for Debezium's envelope.

**Fix.** An unknown `op` is refused only if `source` is an object and the mapping reads inside `before` or `after`. The refusal names `--ignore op`, which settles it.

**Not done.** `--ignore op` doesn't hide a known `op`. The advice for two columns that both mean a field `op` leads to that flag, and updates would then count.
Ordinary events whose `op` is `u`, `d` or `r` beside `before` count with `--changes`.

**Siblings.** An unwrapped row of such an audit table hid its own `__op`, so its updates counted: the connector's members are looked at first.
An ordinary event with `"op": "c"` and a plain `source` may be timed by `ts_ms` or by its record.

**Tests.** `TestAChangeRecordMeansTheSameInAFileAndAStream` and `TestALedgersColumnsAreNoChangeRecord` in `internal/ingest`.

**Cost.** A stream of ordinary events that meets both conditions needs the flag.
