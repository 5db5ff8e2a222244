# Failed entries mark a shard that has saved their events

State: fixed

Found by two independent testers, on real processes.

**How it showed.** A machine died with a node and an idle gateway. While it was down, a second node was restarted cleanly, under another gateway's load. Nothing was lost, yet 3 or 4 of 12 shards were incomplete until a repair, in three runs of three.
Once [a rebooted disk counted as crashed](a-copy-passes-for-a-holder.md), a clean reboot in place of the first node's crash did the same, also in three of three.

**Cause.** The third node had no majority for a moment, so the entries that it had admitted failed. Its reports said so until the shard was settled, and [that counts as a second loss](../beyond-one-failure.md). But their sender was alive, and had the events saved within seconds.

**Fix.** A copy keeps the updates of its failed entries, and reports a loss only while the shard lacks one of them. A stopping node writes them to its disk, with those of its unfinished entries. Neither case then marked a shard, in three runs each.

**Not chosen.** To count only the entries with a silent sender's events, a copy would have to know each update's sender, which it keeps only for checks and only for a moment. That the shard has the ID is direct evidence.

**What still marks.** A failed update that nobody sends again counts as lost, even if it was never `pending`. So do a copy's failed updates beyond 1 MiB, and those that would take a stop's record past 2 MiB. Each still needs a silent sender and another copy's crash.

**Tests.** `TestFailedEntriesWhoseEventsAreSavedSinceMarkNoShard` and `TestFailedEntriesKeepAShardInDoubtWhileItLacksTheirEvents` in `internal/proof/sim`, and `TestFailedUpdatesMayBeLostUntilAllAreSaved`.

**Cost.** Up to 1 MiB for each copy, from an entry's failure until its shard is settled.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
