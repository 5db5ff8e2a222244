# A stream's short backlog loses a first sighting

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Give `card` `seen: {keep: 20s}`, and a set with `first_seen: true` and the same `keep`. Start a consumer, and stop it. Produce an on-time event of one card and member every 2 s for 50 s. Start the consumer,
let it catch up, and ask when the card and the member were first seen.

**Expected.** The first event's time, since no gap reaches `keep`, or an incomplete answer.

**Seen,** in 3 of 3 runs. Both are about 30 s late, and complete. With a `keep` of 100 s and an outage of 250 s they are 152 s late. The counter has every event. With the consumer running, both are right.

**Cause.** `streamCommand.save` in `internal/engine/stretch.go` calls `backdate` only for an event that is over 5 minutes old. One that is younger, and older than `keep`, is dropped as expired, and nothing is marked.
[An earlier file](late-event-loses-first-sighting.md) notes that for a live event, which is then late by its sender's fault. The manual and the README's known issues don't.

**Fix.** Under rules 4 every streamed event goes through `backdate`, which has nothing to do for one that is neither expired nor within `keep` after a sighting that was dropped. So a short backlog is treated as a long one is.

**Cost.** Where the backlog is too old for its rows to linger, as in the steps above, the first sighting is incomplete and not exact. There is also one more pass over the inputs of a streamed event whose entity keeps first sightings. Speed was not measured.

**Test.** `TestAShortBacklogKeepsAFirstSighting` in `internal/proof/e2e`.
