# A late event that closes a gap loses the first sighting

State: open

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

**Test.** `TestKnownALateEventThatClosesAGapKeepsTheFirstSighting` in `internal/engine`.
