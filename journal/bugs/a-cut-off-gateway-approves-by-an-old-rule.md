# A gateway that is cut off approves by an old rule

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** The event lacked the keys of the check's served values, so their answers needed no shard. Three seconds after `schema apply` had tightened the rule, 20 of 20 checks at a cut-off gateway approved the payment, trusted.
It took a shadow value whose key the event had, or a check that saves after. With a shadow value, a revoked token got 200 too.

**Cause.** A check asks a shard for the version only if it has no other query. But a shadow value's query, and one that only carries the event, could fail without failing the check.

**Fix.** The client notes whether any shard has answered under the plan's version. If none has, the check fails with the first query's error. A partial check gets that error in every value, also in those that read only the event.

**Test.** `TestNoValueComesFromAVersionThatNoShardHasConfirmed` in `internal/client`, for silent shards and for a refused token.

**Cost.** Such a check now fails during the cut, as one without a shadow value always did.
