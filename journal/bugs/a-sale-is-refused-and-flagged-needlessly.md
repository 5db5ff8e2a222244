# A sale was refused and flagged while the cluster had room

State: fixed

**Found by** the benchmark's bad day, in release 1bcdac62. Up to 77,000 of a sale's checks failed as `hot_key` while the nodes used 9.7 of 12 cores. Beside a bot, so did those of the largest merchant.

**Cause.** The planner relieved the merchant's primary only after 8 to 11 s. The merchant was cut by the loops' busy time, and not by a queue. Clients cut it for another key's backlog, one refused resend flagged all of its answers, and its shoppers could seem hot.

**Fix.** [Each has its own](../a-sale-a-bot-and-a-surge.md#what-the-bad-checks-waited-for).

**Cost.** A sale of a fifth of a second can move about 20 primaries, which return some ten seconds later. A bot with a single hot key may fill its node until ordinary answers begin to be slow.

**Tests.** `TestANodeThatReportsAHotShardIsRelievedWithoutASurvey`, `TestASaleIsServedWhileReadsDoNotQueueHoweverBusyItsNodeIs`, `TestARelievedNodeCutsASaleOnlyByItsExcess`, `TestANodeCountsAsRelievedWhileItAwaitsThatOrLeadsAHotShard`,
`TestABotsBacklogHoldsBackNoCheckOfAnotherHotKey`,
`TestTheFewPlainEventsOfAMerchantInItsSaleAreNotPushedBack` and `TestABusyShopperAtAMerchantThatIsCutIsNotHot`.
