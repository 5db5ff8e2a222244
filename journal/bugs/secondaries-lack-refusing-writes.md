# Secondaries don't say that a loaded shard refuses events

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with one shard, and two gateways. `card` has a counter `n` and a sequence of a string field.
2. Through one gateway, have 12 callers post batches of 1,000 events of 900 bytes, all on the card `hot`. Tens of thousands are refused as `overloaded`.
3. Through the other, ask for `n` of `hot` with `read: primary_only`, then `secondary`, then `primary_only` again, for 10 s.

## Expected

Every answer has `refusing_writes`. `docs/openapi.yaml` says that it is "present while the shard is turning events away", and a rule relies on it to know that recent counts may be low.

## Seen

The primary's answers have it, and no secondary's answer between two of those does. It was missing from 435 of 435 such answers in two runs.

Control: if the shard refuses for memory instead, 1,582 of 1,582 secondary answers have it.

## Cause

A copy that didn't lead knew only the `Room` of heartbeats. `NoteRefusal` for a hot entity or a backlog stayed on the primary, so `quorum` answers lacked the flag too.

## Fix

A primary's claim in each heartbeat says whether it has lately refused events, and the other copies then set the flag for a second. The last release ignores that bit.
A secondary learns of the first refusal up to a heartbeat late, which is 100 ms.

**Test.** `TestASecondarySaysThatItsLoadedShardRefusesEvents` in `internal/proof/sim`.
