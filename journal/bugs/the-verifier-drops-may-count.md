# The verifier dropped `MayCount` from a final result, and raised false alarms

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** `lately verify` called "Late is explicit" broken twice in 22 outages of a majority. The cluster and the client had kept the promise.

**Cause.** A check that saves after can be on time for one entity and too late for another. Its event is then `rejected` with `MayCount`. The record listed the check's own result as `unknown`, and the result that `OnResult` gives later as a plain refusal.

**Fix.** One function lists both. The judge's rule is unchanged, so a rejected event that counts without `MayCount` still fails a run.

**Test.** `TestAFinalResultIsAPlainRefusalOnlyIfTheEventCannotCount` in `internal/proof/verify/load`.
