# One crash can flag a whole shard that has lost nothing

State: fixed

Found by an independent tester, who tried [the marks beyond one failure](../beyond-one-failure.md).

**How it showed.** Each of these left every answer of the shards incomplete until a repair. `lately status` showed no such mark, and `lately verify --addr` called it a broken promise.

| Trigger, on real processes | Shards marked | With the fix, in one run |
| --- | --- | --- |
| A lone node crashes, and its idle gateways are then replaced. | 12 of 12 | none |
| One of two nodes crashes, and both take HTTP checks. | 6 | none |
| One of three nodes restarts, another crashes, and idle gateways of the fifth release are replaced. | 2 of 12 | none |
| All nodes stop cleanly for 9 minutes, while gateways of the fifth release still send. | 12 of 12 | not shown: two new runs left no mark without the fix either. The first had lost events, so its mark was true |

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| An idle client didn't dial again, so it missed the roll call. | It dials the lost node and its peers, at most 8 s apart. It pings after 25 s of silence, since a power cut breaks no connection (`internal/client/rejoin.go`). |
| A client that had closed could never answer. | With nothing unsettled, it answers all later roll calls as it closes. Each node that it reaches remembers that, until it restarts. |
| A client of the fifth release can do neither. | Its node takes it off the rosters after 5 to 10 s without a check. |
| Two copies take deposits, but their reports counted for nothing. | They count, if the shard wants two copies. A client whose map has one copy and a second node waits for the commit, since that map may be out of date. |
| A second mark made the first one permanent, although its senders then answered. | A shard keeps 16 marks, each with its own senders. |

The status now names the shards, the period and the cure, and `verify --addr` excuses the flags that those marks explain.

**What still marks a shard.** A sender must vanish together with everything that could hold its events: the only copy, two of several, or the primary of a busy sender of the fifth release. A node's own HTTP client is such a sender, and so is one that closes while those nodes are down.
Nothing that survives then says whether an event was pending.

**Tried and left out.** Today's idle senders could leave the rosters too, but each first check after a pause would wait for a commit.
A patch that narrowed the mark for deposits over 9 minutes old passed the simulator, and changed no real run.
We expected the redial to cure two nodes. It cured half of the shards: on the others the silent sender was the dead node's own.

**Tests.** `TestASenderWithNoUnsavedEventGetsNoShardMarked` and `TestTwoCopiesKeepPendingEventsThroughOneCrashWithNoMark` in the simulator, `TestOnlyAClientWithNothingUnsettledSaysFarewell`, `TestAFarewellAnswersLaterRollCalls`,
`TestAClientOfALoneNodeNeedsASecondHolderOnceAnotherMayHaveJoined`, `TestOnlyAnIdleSenderWithoutDepositsLeavesTheRosters`, `TestSilentSendersFlagAllEntitiesUntilTheirAnswersOrARepair`, `TestTheStatusNamesAShardsMarkAndItsCure` and `TestAMarkInTheStatusExcusesItsShardsFlags`.

**Cost.** An idle connection carries a ping every 25 s. `Close` takes a round trip, and up to half a second beside a silent node. An old client's first check after a pause waits for a commit.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
