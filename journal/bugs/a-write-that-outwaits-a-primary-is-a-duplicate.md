# A write that outwaited another primary was a duplicate

State: fixed

The only call with an event got `duplicate`. The event counted once. One of 7,500 fresh seeds of the simulator showed it.

**Cause.** n1 admitted a check's event while it handed its shard over, so the write waited for n1's next round. n2 saved the event from the tail, and handed the shard back before that round, which in that seed came every 100 ms.
n1 then logged the write as a first try, and [only a resent batch](../whose-duplicate.md) is compared with the claims. Had n1 not led again, it would have refused the write, and the client would have sent it as resent.

**Fix.** A node marks an entry's batches as resent if the shard's epoch has changed since it admitted the first of them. That costs one comparison for each entry.

Comparing every duplicate with the claims would need no epoch. But it would take most entries off the fast path, and let the narrow salts of old clients collide more often.

**Test.** `TestAWriteThatOutwaitsAnotherPrimaryIsNoDuplicate`. A cut in place of the handover didn't reproduce it, since the next round then came before the shard's return.
