# `lately record` gives a retry a new time

State: fixed

Found by a review of the code.

**How it showed.** By reading: `lately record id=e1 ...`, run again once the ID is forgotten, counts twice.

**Cause.** The command supplied the present time, so the retry was neither a duplicate nor late.

**Fix.** An `id` needs a `time` too, also in a `lately check` that saves its event. The first try refused checks that save nothing as well. The refusal prints the present one.

**Test.** `TestRecordAndAsk`, `TestNamedCheckCommand`.

**Cost.** Scripts that give only an `id` must add the time.
