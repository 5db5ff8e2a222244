# `lately recover` gave up on the catalog that it had just recovered

State: fixed

**Found by** an independent tester, whose recoveries of five nodes, three of them cut off, exited with 1 in 12 of 15 runs: "the catalog has no primary". Release 18b4357 did so in 1 of 3.
Where the command did succeed, it could leave the lost nodes active, so that their copies were rebuilt only after the grace period.

**Cause.** A proposal has 5 s, and tries the catalog's holders in turn, for 2 s each. Three silent holders came before the recovered one. Where the turn begins depends on the node's earlier proposals, so the failure depended on timing.

**Failed try.** Starting the turn at the recovered holder still failed in 2 of 3 runs, probably because the node's other proposals move that starting point.

**First fix.** A recovery's proposals got its own 30 s, and the tester's steps then passed 6 of 6 runs. But every other change still met the silent holders in turn.

**Fix.** `atCatalogPrimary` calls the likeliest holder, and all the others together once that has failed or has taken 250 ms. Only the primary takes a command, and each may be repeated safely.

**Test.** `TestRecoverAfterTheCatalogsFirstHoldersFallSilent`, on real processes, failed 4 of 4 runs before. Without its pause of 5 s it passed.

**Cost.** While the primary is slow, each proposal makes up to four more calls, which are refused.
