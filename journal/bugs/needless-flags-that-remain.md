# Healthy use flags answers that are right

State: open

**Found by** independent testers and a review of the code. No fix has been tried.

| How it shows | Cause | Test |
| --- | --- | --- |
| A set whose `keep` is shorter than a stream's backlog flags the first sightings of all sets of its shard, until a repair of all events. | `doubtOrphans` adds a loss that names no object. | `TestKnownAShortSetsBacklogFlagsAnotherSetsFirstSightings` |
| Each election leaves an idle shard open to a power cut's gap for 10 more minutes. | `planRosters` counts from the time at which its primary began to serve, and not from the last check. | `TestKnownAnElectionKeepsAnIdleShardOpenToAPowerCutsGap` |
| Two kills mark a whole shard if it had more refused attempts than its mark files hold, up to about 35 s after their senders have saved them. | [Debts](../debts.md#limits) that are already saved still count. | none |
| Beyond about a million unsaved attempts on a node, the oldest are marked even if their senders save them. | They shrink to spans, which have no IDs. | none |
| `own_event` comes with no fault: beside changes of the schema, after a short stall, or after fills and repairs. | Only [the first](a-check-that-saves-first-counts-a-refused-stream.md) is traced. | none: simulated stalls and changes of the schema, without a stream, didn't show it |
| Flags outlast an overload by up to 75 s. A handover can flag answers too, as story 34 of `TestTheLogOwnsPendingEvents` shows. | Not traced. | none |
| The onset of an overload that is no flood can flag a card that lacks no attempt. It did in 3 of 16 simulated stories, and in 1 of 24 before [Forwards were spaced](../fuller-forwards.md). | The limit's first cut can exceed two thirds for 100 ms, as in a flood. | `TestKnownAnOverloadsOnsetFlagsACardThatLacksNothing` |
| A consumer with `--check` and `--absent __before` that dies between a check and its save may flag those updates. | It finds the IDs that its own check has saved. | none |
