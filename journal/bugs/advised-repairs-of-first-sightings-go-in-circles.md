# The advised repairs of first sightings go in circles

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes with 6 shards. `card` has `seen: {keep: 30d}`, and a counter with `keep: 30d` and `bucket: 1d`.
2. Import 2,000 events of 700 cards, at random times in the last 100 days. All first sightings are complete.
3. Repair the days from 40 to 20 days ago, with the very same events. It exits with 0, and advises a repair "to make them complete".
4. Run each advised repair, with all the true events of its period.

## Expected and seen

The advised repair should make the answers complete, as it says.

Step 3 leaves 91 of 200 first sightings incomplete, and advises the days from 100 to 40 days ago. That one advises those from 40 to 29, which advises the first again. After eight of them,
about 70 are still incomplete (2 of 2 runs). With other periods the advice ended after two to four rounds.

Control: one repair of all history makes all complete. Release 18b4357 has it too.

## Cause

By the code: `backdate` (`internal/engine/firstseen.go`) adds a loss of `GapFirstSeen` for just the orphans' period, and the advice names that. A repair of it clears the loss, and its own expired sightings become
orphans that the next period's sightings may join. The advice has to name one period that reaches from the oldest orphan to the sightings that they lead to.

## Fix

For first sightings the advice names all the history that has settled.

**Test.** `TestTheAdvisedRepairOfFirstSightingsIsTheLast` in `internal/tools/backfill`.

**Cost.** The operator needs an export of all history, also where a shorter one would have done.
