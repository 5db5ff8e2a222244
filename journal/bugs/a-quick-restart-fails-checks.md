# A quick restart fails more checks than a kill

State: fixed

Found by the project's benchmarks.

**How it showed.** `lately bench --scenario new-disk` kills a node and starts it at once. On 3 nodes of two cores, 10 to 16% of that second's checks failed, where a plain kill failed 0.01%.

**Wrong guess.** We blamed the transfers to the empty disk. The seconds in which they ran had no failed check.

| cause | fix | what it gains by itself, in the simulator |
| --- | --- | --- |
| The new process's first frame made its peers stop finding it silent. That ended their pledges and their reports, although it led nothing, and the election was 400 ms away. Every check then asked all three copies. | A peer that has restarted counts as silent until its successors serve, for at most a second (`Host.reviewSuspicion`). Clients don't dial it ahead of need meanwhile. | 15,100 redirects fell to 515 to 842, and 2 to 10 failed checks to none. |
| A new primary has yet to hear from its healthy secondary. So it took the empty copy for one that commits depend on, and read each shard's log back for it without a limit. Real nodes had three turns of 5 to 8 ms in a row. | For 200 ms after an election, a secondary that is alive is taken to keep up (`Copy.awaitsFirstAck`). | With a second of log, the most entries read in one step fell from 737 to the limit's 540. |

**Cost.** If that secondary is alive and can't acknowledge, the third copy catches up slowly for those 200 ms.

**Test.** `TestNoCheckOfACrowdNoticesAQuickRestart` in `internal/proof/sim`.
