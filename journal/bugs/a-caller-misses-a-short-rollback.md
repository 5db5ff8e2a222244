# A caller missed a rollback once the log had grown again

State: fixed, and what remains is [a limit](../inherent-limits.md)

Found by the first test of [callers as witnesses](../the-archive-as-a-witness.md#callers-as-witnesses).

**How it showed.** A cluster has no archive. A caller saves an event, and then every volume goes back to an earlier snapshot. The election and other callers log as many entries as were lost, before that caller's next call.
It got an answer without its own event, and with no flag.

**Cause.** A reply named only an epoch and a position. Both are counters that go back with the volumes, and are used again. So the new history's replies equalled those of a healthy shard that has gone on, or has failed over.

**Fix.** A primary's reply also names its *origin*: the first index of an unbroken run of primaries, and an ID from that entry's stamp (`internal/replica/origin.go`). Secondaries learn it with their entries, and keep it only in memory.
A new primary takes it over if it belongs to the epoch of its log's last entry, and otherwise begins another. A rollback restarts every process, so it begins one, at or before the first lost entry.

A reply so claims the positions from its origin's start to its own. In one history, the claims of two origins never overlap, in whatever order they arrive. A client that sees an overlap refuses the shard, as it does one that is behind. No vote or commit depends on an origin.

| option | verdict, by reasoning |
| --- | --- |
| Refuse a second primary of one epoch | The preferred node usually leads in both histories. |
| Put the log's checksum beside the position | A client can't tell whether a checksum continues one of an earlier position. |
| Say at which position the epoch began | That shows the rollback until the next election, which a return to the preferred node can bring within seconds. |
| Give each epoch a random ID, and keep each ID's last position in the shard's state | It changes the log and checkpoints, and costs every client a question for each shard at each failover. |
| **An origin that outlasts elections** | Nothing on disk changes, and nobody asks. |

**What remains.** A caller misses the rollback if it hears from no primary of the shard until the log has grown again and a further origin has begun, as when all nodes restart once more. A test on real processes showed it. The fourth option would catch that caller, but no caller that began later, so it only shifts the odds, and was not built.
A caller that only reads from secondaries keeps no position, and one that began after the rollback [can't know](../inherent-limits.md). So give the nodes an archive, and take a cluster back with `lately restore`.

**Tests.** `TestACallerRefusesARolledBackShardWhoseLogHasGrownAgain` in `internal/proof/e2e`, `TestAShardIsRefusedIfTwoOriginsClaimOnePosition` in `internal/client`, and `TestAnOriginOutlastsFailoversAndEndsWhenAllNodesRestart` in the simulator.
A build that stops at any overlap found none in the simulator's short tests and 500 seeds.

**Cost.** 6 to 10 bytes in each reply of a primary, once the cluster has the rules of version 6, and about as many in each message that carries entries.
