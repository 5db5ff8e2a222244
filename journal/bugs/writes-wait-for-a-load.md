# After one failure, writes waited for a secondary to load its whole state

State: fixed

Found by a benchmark of the seventh release, and listed as a bug by a review of its promises.

**How it showed.** n3 was down while the data was loaded, and started as n1 died. The longest write waited for 10.1 s with 4.8 GB of state, and that time grew with the state. The promise is 10 s.

**Cause.** A secondary acknowledged an entry only once it had all earlier ones, or a checkpoint of them. With n1 dead, every commit needed n3.

**Fix.** Such a copy keeps new entries in [an annex](../an-annex-for-new-entries.md) while it catches up. That needs rules 8.

**Cost.** Two kinds of record, four kinds of message, and a flag on each append and claim. Until the load ends, new entries are sent to that copy twice, and its node trims no log.

**Tests.** `TestWritesResumeWhileTheOnlyOtherCopyLoads` and the other stories in the simulator's `annex_test.go`, `TestSeedsWithLongLoads`, and the model's scenarios with annexes.
