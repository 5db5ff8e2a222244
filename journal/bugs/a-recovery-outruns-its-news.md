# A recovery went on before callers could have heard of it

State: fixed

Found by a review of the code. No run of real processes has shown it.

**How it showed.** `lately recover` slept 2 s between giving nodes up and recovering the shards, so that [a caller which reaches both sides](a-caller-stays-with-given-up-nodes.md) could ask a survivor. Nothing made sure that it would learn anything in that time. It would then get answers from the given-up nodes that lack the recovered shards' events.

**Cause.** The sleep rested on three assumptions.

- Every survivor has the new map when the sleep begins. But only the recovering node was known to, and a fleet's client asks a single survivor each second.
- A client asks each second. But it left a lost member alone for 30 s once that had answered with a lease, as a survivor does whose other shards still have their majority.
- The sleep has happened. But a recovery that was interrupted, and run again, had no node left to give up, and skipped it.

**Fix.** A recovery has every survivor fetch the map, and waits until each that answers has confirmed it. If one still lacks it after 30 s, no shard is recovered, and the error names it. Only then do the callers' two rounds begin, whenever the map has a given-up node. A client asks every lost member in each round.

**Why a wait stays.** The missing fact is that every caller has asked, and no survivor can know that. A caller that is paused, or has yet to miss a survivor, sends it nothing, just as no caller does.
Waiting for those that have asked before was considered, and not built: any of them may have died since, so that wait would have to end by a timer too. So a caller that is paused through the wait, or has no connection to a survivor and misses none, can still get unflagged answers from nodes that were given up, which [may serve until they hear of it](../inherent-limits.md).
A second reader agreed with this, and found that callers with [an idle connection to a survivor](a-caller-that-calls-no-survivor-is-not-told.md) needn't have been among them.

**Tests.** `TestARecoveryWaitsForASurvivorThatLacksItsMap` in `internal/daemon`, and `TestAClientHearsOfARecoveryOnAPrimaryThatItsPeersHaveLost` in `internal/transport`.

**Cost.** A recovery takes 2 s longer beside a silent node that it doesn't give up. In a cluster that is no fleet, each client fetches the map's changes once a second, in place of every 30, from a preferred primary that doesn't lead its shards.
