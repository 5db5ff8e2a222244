# A node counts as slow for good once it shares no shard

State: fixed

Found by a random seed of the simulation, before a release had it.

**How it showed.** Twenty seconds after all faults had ended, the catalog had not gone back to its preferred node, which was healthy and no longer called itself slow. No answer was wrong.

**Cause.** A node treats a peer as slow if its own probes find it so, and only a later probe ended that finding. Probes go only to peers that share a shard. The slow node's shard had
moved away, so the catalog's primary never probed it again.

**Fix.** The finding lapses after a second without a late probe. To end it when the two stop sharing a shard would have mended this case alone, and not any other in which probes stop.

**Test.** `TestANodeThatLostItsShardsWhileItWasSlowGetsTheCatalogBack` in `internal/proof/sim`.
