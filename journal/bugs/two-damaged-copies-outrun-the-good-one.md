# Two damaged copies outrun the good one

State: fixed, and what remains is [a limit](../inherent-limits.md)

Found by a review of the code.

**How it showed.** One copy is down while the data files of both others are damaged. They go on saving, and trim their logs. When the good copy returns, it can get neither their entries nor their files. Once an entry needs a damaged page, the shard stops until an operator accepts a loss.

**Cause.** A node's shards share one log, which is trimmed whatever a silent copy lacks. A checkpoint travels only with all of its data files.

The simulator then showed a worse case. A primary offers a checkpoint to a copy that is far behind, since that is quicker than the log. A damaged primary did so too, and went on offering it although its log still had every entry.
No run had met this, because the simulator's digests stop a damaged copy within 16 entries.

**Fix.** A damaged primary sends the log for as long as it has it. A copy that knows of its damage keeps its log, up to three tails, as for a live follower. An erasure's purge still takes those entries on time, and a restart forgets them.

**What is left.** The log may be gone before the damage is found. If both copies have then lost the same page, its updates since the good copy stopped are nowhere, and only accepting their loss is right.
If they have lost different pages, the two together have everything. But copies merge at different times and split their ranges differently, so a repair would have to convert a range at one index of both logs. That is not built: it takes three faults, one good copy of three is no majority, and the shard waits rather than answer short.

**Tried, and not kept.** Each was run on the remaining case, in which 30 events are saved past a tail of 1 KiB before the damage.

| the log is kept for a silent copy | the shard answers again |
| --- | --- |
| by the primary, up to three tails, or with no bound | no |
| by every copy, up to three tails | no |
| by every copy, with no bound | yes, but one dead node would then fill the disks of the others |

**Test.** In the simulator, `TestADamagedPrimarySendsItsLogInPlaceOfACheckpointThatItCannotRead`, `TestDamagedCopiesKeepTheirLogsForTheGoodOne` and `TestAnErasureTakesTheLogThatADamagedCopyKeeps`. `TestAGoodCopyThatTwoDamagedOnesHaveLeftBehindWaitsForARecovery` has the remaining case.
The first of these passes even without the check of `CanSendPages`: its primary then asks for a new checkpoint, fails, and falls back on the log. A script with a recent checkpoint didn't need the check either, so no test shows that it is needed.

**Cost.** A node with a damaged copy may hold three tails of log in place of one and a half.
