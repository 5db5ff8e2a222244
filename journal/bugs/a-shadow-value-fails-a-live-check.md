# Shadow values fail, delay and flag a live check

State: fixed

Found by a review of the code and by two independent testers, in release 1bcdac62.

**How it showed.** Six shadow medians of a merchant's last 10,000 amounts failed 77 to 85% of its checks, at 300 a second. A shadow list of over 16 MiB got a bot's check refused in place of declined.
With the shard silent that only a shadow value read, each check took its whole second. In a card's burst, a shadow hop made 99 of 800 replies untrusted.

**Cause.** Only a shadow value's errors and doubts were kept apart. Its questions shared their entity's read, its hops shared their rounds and notes, and the check waited for all of them.

**Fix.** The served values are planned as if there were no others, and shadow values get [only spare time](../shadow-values-in-spare-time.md).

**Test.** `TestServedValuesAreTheSameWithShadowValuesAsWithout` in `internal/client` compares what is asked and answered, with six kinds of shadow value under eight kinds of trouble. `TestNoRiderMakesItsQueryLarge` in `internal/wire/codec` does so for a shard, and `TestACostlyShadowValueIsRightOrFailsAlone` on a real node.
The testers' loads then had 1,500 of 1,500 checks answered, none of 800 untrusted, and 127 ms for the silent shard.

**Cost.** A shadow value that is large, of another entity or with `over` takes further round trips, and is dropped in an overload. A large one with `exclude_event` can't be answered in a check that saves.
