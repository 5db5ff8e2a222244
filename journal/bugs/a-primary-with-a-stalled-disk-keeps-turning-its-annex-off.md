# A primary with a stalled disk keeps turning its annex off

State: fixed

**Found by** a seed of the simulator with long loads, before annexes were released. A throwaway build that gathered batches on every node had shifted its schedule.

**How it showed.** One copy was loading a checkpoint when the primary's disk stalled. The primary kept its shard for the 10 seconds that the judge allows, and
committed only every 360 ms or so. Most writes outlasted their senders' 300 ms. No answer was wrong.

**Cause.** A primary feeds an [annex](../an-annex-for-new-entries.md) while a commit is late, or while the other copies that have every committed entry are no
majority. It always counted itself among those. So each commit turned the annex off, and the next waited 250 ms to be late, and then for the primary to find the annex's end again.
A handover ends only once the whole log is applied, and the primary's didn't.

**Fix.** The primary counts itself only if it has fsynced every committed entry, as it does for a secondary. The annex then stays on, and the handover ends.

**Cost.** None while the primary's disk keeps up. An annex is fed for a little longer if that disk is the slowest of the three.

**Test.** `TestAPrimaryWhoseDiskStallsHandsOverBesideALoad`
