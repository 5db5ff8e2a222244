# A planned restart during moves flags shards for 40 s

State: fixed

Found by an independent tester.

## Steps

1. Start four nodes with 24 shards, and a gateway. Save an event in each shard every 50 ms.
2. Run `lately drain X`, and 0.3 s after it ends, `lately drain --undo X`.
3. After 0.3 to 1.2 s, stop another node with SIGTERM. Start it again within a second.
4. Two seconds after it is ready, send each shard a check that saves after, with `primary_only`. Repeat from step 2, with other nodes.

## Expected

No answer has `may_miss_concurrent`, since every change was planned.

## Seen

Primaries of 2 to 7 shards set the flag, in round 1, 4 and 6 of three runs. The node had been down for about 0.9 s each time. Two recorded runs of planned changes under load showed it too, each just after a drain was undone.
No count was wrong.

Control: 17 rounds without step 2 pass. Release 18b4357 has it too, but there the flag lasts 3 s. So [the fix for planned moves](a-planned-move-flags-a-shard-for-40-s.md) leaves this case.

## Cause

A trace on real processes showed that the primary resigned by itself, within 0.15 s of starting a copy on a new voter, while another voter was stopped.

A learner becomes a voter once it has the log, which can be before it has granted a lease. The primary then computes its lease over the new voters (`internal/replica/membership.go`). With one of them stopped, the majority's
oldest grant is the stopped node's, so the lease seems to have ended long ago. `tickPrimary` allows 0.3 s without a lease, but counts them from that end, and resigns at once. The election that follows has no transfer of pending events, so its winner rightly sets the flag.

The restart and the undone drain are not needed. Any move beside a voter that is down can do it, such as the replacement of a dead node. The first guess, a handover that fails, was wrong.

## Fix

After a change of voters, the primary waits for a lease as long as it does after its election. Only its resignation is put off. The lease is computed as before, so it answers nothing without one.

**Not tried.** Making a learner wait for its first grant would also spare reads their wait, but would change the timing of every move.

## Cost

In such a move, reads still wait for the new voter's first grant, which takes up to two heartbeats. A primary that loses its majority just as it changes its voters resigns up to 0.8 s after that change. The others' election doesn't wait for that, unless they still get its heartbeats.

## Test

`TestAPrimaryStaysWhenItAddsAVoterBesideAStoppedOne` in `internal/proof/sim`. Its steps flagged the answer before the fix.
