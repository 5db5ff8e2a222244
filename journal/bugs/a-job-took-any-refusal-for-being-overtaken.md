# A job took any refusal for being overtaken

State: fixed

A review of the code found it in release 1bcdac62. With a shard that called its command invalid, an import and a repair each sent it again without end or pause. No input was found that makes a real shard do so.

**Cause.** `errors.Is` compares only the codes of API errors, and the jobs' own errors all had the code `invalid`.

**Fix.** `job.Sentinel` wraps such an error, so that `errors.Is` goes by its identity while callers still get its code. Loads, erasures and the other jobs also share one loop of retries, `job.Submit`.
Deleting the comparison by codes would have been cleaner, but the Go client's users rely on it, and their type is the same one.

**Cost.** None.

**Tests.** `TestARefusedCommandIsNotTakenForAnOvertakenOne`.
