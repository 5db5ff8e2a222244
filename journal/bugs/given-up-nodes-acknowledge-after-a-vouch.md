# Nodes that were given up acknowledge events after a vouch

State: open

Found by a review of the code.

**How it shows.** Two nodes of three are only cut off. An operator recovers the third and runs `lately vouch` while the two still run. A caller on their side goes on saving events. The recovered cluster lacks those, and its answers are complete, unless the two return and report their logs.

**Cause.** The two are a majority that sees only a dead peer. `vouch` ends the loss on the operator's word that they are off, and nothing checks that word.

**Fix.** None was tried yet. With an archive, a recovery could withdraw [a lease](../a-lease-between-regions.md) that nodes need in order to serve, as a promotion does, and `vouch` could wait for its end. Without a witness that both sides depend on, only turning the nodes off stops them.

**Test.** `TestKnownEventsThatGivenUpNodesSaveAfterAVouchAreLostUnflagged` in `internal/daemon`.
