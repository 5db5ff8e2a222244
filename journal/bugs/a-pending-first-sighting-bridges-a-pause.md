# A pending first sighting bridged a pause

State: fixed

**What happened.** With a `keep` of 8 s, a member had two pending events that were 8.4 s apart. A check gave the earlier as its first sighting, unflagged. [A check from outside](../checking-quick-elections-from-outside.md#its-alarms) saw that once.

**Cause.** A read left out only the pending sightings that had expired at the shard's last stamp. It joined all others, though its own time is later than that stamp. The tests found two more ways to the same answer:
the later event is saved already, or the earlier was counted while it was live, by an overlay that a busy entity keeps.

| Option | Verdict |
| --- | --- |
| Judge expiry by the read's time | A kept overlay would have to start over whenever a sighting expires. For `seen`, that can be every millisecond. |
| Keep each pending sighting, and walk them for each question | Exact, but the totals exist so that no question goes through the updates. |
| **Look for the pause where two runs are joined** | Chosen. It is one comparison, in the two places that join. |

**Fix.** `joinRuns` leaves out an expired run that is over `keep` before the later one, and the answer is then right. If a third event closes the pause, the answer is incomplete, as it would be had the shard dropped that sighting itself.
Only reads change, so every version applies the log as before.

**What stayed,** until [a later fix](an-early-event-bridges-a-pause.md). An event that is stamped ahead counts from its arrival, in a set as in any window. So it continues a run that has not expired by then, even if its own time is a little over `keep` after that run.
No read could have seen the member absent. The manual didn't say so, and now does.

**Tests.** `TestAPendingFirstSightingBridgesNoPause`, and `TestPendingFirstSightingsOfAShortKeepAreRightOrIncomplete`, which compares with a list of the events. The older test of pending updates ran under rules that have no lingering rows.
