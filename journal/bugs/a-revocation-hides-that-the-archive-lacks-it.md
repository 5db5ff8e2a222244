# A revocation hides that the archive lacks it

State: fixed

Found by an independent tester.

**How it showed.** The catalog's primary had been restarted without `--archive`, and took a revocation. The command gave no warning, and a restore revived the token.

**Cause.** The node took its own flag for the cluster's.

**Fix.** A node without an archive asks the others whether they have one.

**Test.** `TestARevocationSaysThatTheArchiveLacksItOnANodeWithoutOne` in `internal/proof/e2e`.

**Cost.** In a cluster without an archive, a revocation makes one more call to each node.
