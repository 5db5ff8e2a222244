# `reduce: latest` is flagged although no missed event could be newer

State: fixed

Found by an independent tester.

**How it showed.** A sequence of profiles with `keep: 3650d` was added to a running cluster. `reduce: latest` found a row from 65 seconds after the change, and was incomplete, as it would be for ten years.

**Cause.** Gaps were judged by the question's window, which without `window` is the whole `keep`.

**Fix.** If a walk ends before its window does, by `last`, `latest`, `until` or `any`, gaps are judged from the oldest row that it needed. The same question with a window that began there would give
the same value, and was always complete. So this holds for every kind of gap, and for a plain `last: N`. Only a question whose window has a gap pays for the second look.

A reduction that is deferred as a large read has no access to the shard when it ends, and keeps the flag of its window.

**Test.** `TestAGapBeforeTheRowsThatAnAnswerNeedsFlagsNothing` in `internal/engine`.
