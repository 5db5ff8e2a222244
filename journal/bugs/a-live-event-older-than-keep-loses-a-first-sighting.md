# A live event that is older than keep loses a first sighting

State: open

Found by an independent tester. Release 18b4357 has it too. [An earlier file](late-event-loses-first-sighting.md) notes it, but the manual doesn't.

**Steps.** Give `card` `seen: {keep: 2m}`. Save events of one card over HTTP, stamped now, 90 seconds ago and 3 minutes ago. All are `saved`. Ask when the card was first seen.

**Expected.** 3 minutes ago, since no gap reaches `keep`, or an incomplete answer.

**Seen,** in 2 of 2 runs. 90 seconds ago, and complete. If the oldest event comes by a stream, the answer is right. It takes a `keep` under 5 minutes.

**Cause.** `streamCommand.save` in `internal/engine/stretch.go` sends expired sightings through `backdate`. A live event's are dropped, and nothing is marked.

**Test.** `TestKnownALateLiveEventKeepsAFirstSighting` in `internal/proof/e2e`.
