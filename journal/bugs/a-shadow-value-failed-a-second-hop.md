# A shadow value's silent shard failed the check

State: fixed

A check asked the members of an `over` only once its whole first round had ended. If a shard that only a shadow value read was silent, that round lasted until the timeout. The members were never asked, so the value with `over`
failed, and the check with it. Without the shadow value it would have been answered.

**Fix.** The later rounds begin as soon as the only open reads are of shadow values that no `over` needs. Those reads stay open, so a slow shard's answer still reaches the log.

All of a check's `over` values share their rounds. So a shadow value that has `over`, or is the list of one, needed [another fix](a-shadow-hop-fails-the-other-hops.md).

**Test.** `TestServedValuesAreTheSameWithShadowValuesAsWithout` ([shadow values in spare time](../shadow-values-in-spare-time.md)).
