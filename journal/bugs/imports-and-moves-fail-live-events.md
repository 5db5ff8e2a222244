# Imports and moves make live events fail

State: fixed

Found by the project's benchmarks.

**How it showed.** Beside one slow node, an import made over 1% of live events fail, and 37% in the simulator. Draining one of four saturated nodes shed up to 100,000 events.

**Cause.** `backlog.takesImport` saw only the primary's load, while a slower copy had to apply the same chunks ahead of its own live writes. `internal/eventloop/pacer.go` gave transfers a fixed share of a core.

**Fix.** A node that has live writes and is 30 ms behind with applying says so in its heartbeats (`internal/replicaset/behind.go`). Its peers then admit ten chunks a second. The simulator's case fails no live event.

**A gap in that fix.** Its test passed by its seed: 15 of 30 seeds failed 7 to 34% of the live events. All waiting chunks were let in at once, at an import's start and whenever the slow node had caught up.
The gap between chunks now halves with each, from 100 ms. Three of 30 seeds still failed 1.2 to 1.4%, where the test allows 1%. Without the slow start, nine failed up to 13%.

We blamed that ramp, but with one that took 100 ms for each doubling, a seed in 60 still failed. The slow node slowed its peers and not itself. Its own chunks, which a client awaits, kept the peers' from being applied,
until 400 ms of those were overdue and went ahead of live writes. Now it slows its own too. None of 200 seeds fails a live event, and the import gets 108 chunks through in place of 116.

**Failed tries.** At 100 ms behind, 13% still failed. Refusing the chunks instead halved an import's rate, and could have stopped it for good.

**Test.** `TestAnImportBesideASlowNodeFailsNoLiveEvent` in `internal/proof/sim`.

**Cost.** With three nodes on two cores and 1,000 checks a second, an import ran at 91,000 and 112,000 events a second, against 153,000 and 158,000. Without live traffic nothing changes.

**Fix for moves.** They now get [the time that the loops leave](../one-order-of-work.md#bulk-work), down to a fifth of their pace. A pause while the node is behind [had been tried](../flow.md#moves-beside-a-saturated-node), and its effect was within the noise.

**Test.** `TestAMoveGivesWayOnAFullNodeButGoesOn` in `internal/eventloop`. No test shows the failed events themselves, since the simulator charges nothing for a transfer, and real nodes would have to saturate CI's machine.

**Cost.** A full node still gives a tenth of a core to moves, since they rebuild lost copies, and a new node is what ends an overload.

[Bulk work](../bulk-work.md) has since replaced this mechanism, and the test that is named here.
