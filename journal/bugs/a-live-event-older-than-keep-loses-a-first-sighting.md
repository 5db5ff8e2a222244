# A live event that is older than keep loses a first sighting

State: fixed, but for [a limit](../inherent-limits.md)

Found by an independent tester. Release 18b4357 has it too. [An earlier file](late-event-loses-first-sighting.md) notes it.

**Steps.** Give `card` `seen: {keep: 2m}`. Save events of one card over HTTP, stamped now, 90 seconds ago and 3 minutes ago. All are `saved`. Ask when the card was first seen.

**Expected.** 3 minutes ago, since no gap reaches `keep`, or an incomplete answer.

**Seen,** in 2 of 2 runs. 90 seconds ago, and complete. If the oldest event comes by a stream, the answer is right. It takes a `keep` under 5 minutes.

**Cause.** `streamCommand.save` in `internal/engine/stretch.go` sends expired sightings through `backdate`. A live event's are dropped, and nothing is marked.

**Fix.** The answer is incomplete. It can't be exact: rows linger for one `keep` at most, so a row that the late sighting continues may be gone.
Under rules 4 the set records the sighting that it leaves out in its overflow mark, as it does for `max_members`, unless the member's stored run spans that time already. No window reaches an expired mark, so it
flags only first sightings. The sweep drops it with the set, and a repair clears it. A check that counts the event before it is saved is flagged too.

**Considered, and not built.** Sending live events through `backdate` would make orphans of most, and their doubt covers every entity and object of the shard. A note for each entity would never expire.

**The limit.** The mark has only the latest time and no member, so it also flags the set's other members whose runs began earlier, until those runs end or a repair. An independent tester showed that on real processes, and
`TestALateEventFlagsOtherMembersOnlyUnderAKeepOfLessThanFiveMinutes` in `internal/engine` does. The fix caused it, and no value is wrong. Under earlier rules, before an upgrade's switch, the sighting is still dropped without a mark.

**Not chosen.** Refusing first sightings with a `keep` under 10 minutes would end the case for new objects. But users would lose a feature whose values are all right, to be spared a flag that is too wide.
And no judged run on real processes could wait for a first sighting to expire, since those use a `keep` of seconds. A list of members in the mark would grow without bound, and a filter of them would only make the flag rarer.

**Tests.** `TestALateLiveEventLeavesNoWrongFirstSighting` in `internal/proof/e2e`; `TestALiveEventOlderThanKeep...` and the seeded `TestFirstSightingsOfAShortKeepAreRightOrIncomplete` in `internal/engine`;
`TestARepairCompletesAFirstSightingThatALiveEventCameTooLateFor` in `internal/tools/backfill`.
