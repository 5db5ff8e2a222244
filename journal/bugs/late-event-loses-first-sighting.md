# A late event that closes a gap loses the first sighting

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes. `card` has `seen: {keep: 6s}`, and a set with `first_seen: true`, `keep: 6s` and `bucket: 1s`.
2. At the time T, save an event stamped T.
3. At T + 8 s, save an event of the same card and member that is stamped T + 5 s. It is `saved`.
4. Ask when the card, and the member, were first seen.

## Expected

T, since there is no gap of `keep` between the two sightings, or else an incomplete answer.

## Seen

Both answers are T + 5 s, and complete. With a long `keep`, the first sighting that is lost may be months old. It showed in 3 of 3 runs.

Control: if the second event is sent on time, both answers at T + 8 s are T (1 of 1).

## Cause

`internal/engine/set.go`, `addMember` and `addMemberToTree` take a member for absent once its last sighting is before the horizon of the shard's stamp. An event may be 5 minutes older than that stamp, so a row must be kept that much longer, and be judged by the event's own time.

## Fix

Under rules 4 the row lingers for 10 minutes after it expires, which is how late a stream's event may be, and for one `keep` at most. No question sees it. A sighting continues it if the two are within `keep` by event time.

Keeping the row is not enough. The member may come back on time first, after what looks like a gap, and overwrite it. So the old row then moves to a second key in the same table,
where snapshots, erasures and the sweep treat it like any other. Checks count a pending event in the same way.

Siblings: a stream's backlog, an import and a repair bring still older sightings. See [the restore](a-restore-loses-a-first-sighting.md). A live event that is older than `keep` is [another bug](a-live-event-older-than-keep-loses-a-first-sighting.md).

**Tests.** `TestALateEventThatClosesAGapKeepsTheFirstSighting` and the seeded `TestFirstSightingsAgainstAListOfEvents` in `internal/engine`.

**Cost.** Up to twice the memory for such a set if its `keep` is 10 minutes or less, and next to nothing for a long one. Each write to it searches twice. Speed was not measured.
