# A record's timestamp was accepted as the time of unwrapped, CloudEvents and Maxwell changes

State: fixed

Found by an independent tester.

**How it showed.** With `--rename kafka:timestamp=time`, ten inserts that a connector sent again after 10.5 minutes counted 20, complete.

**Cause.** `checkEnvelopeUnused` (`internal/ingest/changes.go`) refused that column only for Canal and for Debezium's envelope with a `source`.

**Fix.** It is refused for every form of change record, also one that is known only by a header. `envelope.times` lists each form's times.
The one exception is a record with `op` and `before` or `after` that has no `source` object and whose row the mapping doesn't read, which is most likely an ordinary event.

**Siblings.** Maxwell's `push_ts`, and `__ts_ms` as a header or beside the header `__op`, are times of sending too, and are refused.
An unwrapped row that says nothing of its operation can't be told from an ordinary event.

**Test.** `TestNoChangeIsTimedByItsSending` in `internal/ingest`.

**Cost.** A consumer with such a mapping stops, with nothing skipped, until it takes the time from the row or from the change.
