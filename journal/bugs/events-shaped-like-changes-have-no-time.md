# Events that are shaped like change records, and have only `ts_ms`, are refused with no cure

State: fixed

Found by a code review.

**How it showed.** An application writes `{"op": "c", "source": {"app": "shop"}, "after": {...}, "ts_ms": ...}`. With `--rename ts_ms=time` the consumer stops and an import is refused.
Both advise `source.ts_ms`, or a time in the row, and the record has neither. The last release read these events.

**Cause.** `checkEnvelopeUnused` (`internal/ingest/changes.go`) refuses a connector's time of sending, because [a resend would count twice](a-records-timestamp-doubles-unwrapped-changes.md), and nothing could overrule it.

**Fix.** `--verbatim time` accepts the column, for every form of change record, and the refusal names it. It also reads [a backlog of unwrapped changes](unwrapped-changes-in-a-topic-are-left-without-a-time.md).

Accepting any record that lacks `source.ts_ms` was weighed and not built. A real connector's records lack it too once they are unwrapped or trimmed, and would count twice without anyone's word.

**Test.** `TestNoChangeIsTimedByItsSending` in `internal/ingest` follows the cure for each form.

**Cost.** With that flag, a change that its connector sends again over 10 minutes later counts twice.
