# A node that dies takes the attempts that only it had counted along

State: fixed

Found by an independent tester.

**Steps.** A shard refuses events for lack of memory. Send 10 checks that save after by HTTP to the card's primary itself. They count 1 to 10, with the result `unknown`. Kill that node, end the shortage, wait 45 s, and send 20 more.

**Seen.** Those counted from 1 again, with no flag, so 20 passed a limit of 10. If the first 10 went to another node, later answers were incomplete.

**Cause.** The node was both the events' sender and the primary that kept them, and it handed only `pending` events to its standby. So nobody was left to save or mark the others.

**A sibling,** found by reading that code. Events are `unknown` too during a change of the schema, and near a limit of time. With 16 callers and events that were 271 s old, a killed primary left the card short and complete in 2 runs of 2.

**Fix.** A node that has itself counted an `unknown` event hands it to its standby before it replies. If the shard is refusing writes, it sets `may_miss_concurrent` instead: a flood of refused events
would fill the standby, whose refusals would then turn healthy shards' `pending` into `unknown`.

**Not changed.** If the check's time runs out before the standby confirms, the reply goes without a flag, and the event follows within moments. An event that is `unknown` may always be lost.

**Cost.** Such checks take one more round trip. While a shard refuses writes, the refused checks that reach its primary directly over HTTP have one more flag. Gateways and Go clients are as before.

**Tests.** `TestUnknownEventsThatANodeHasCountedOutliveIt` and `TestANodeFlagsTheAttemptsThatOnlyItKnows`, on real processes. Both failed before.
