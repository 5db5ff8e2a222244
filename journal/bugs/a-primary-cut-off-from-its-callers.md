# A primary that only its callers can't reach takes no writes

State: open

Found by an independent tester.

**How it shows.** A gateway lost its path to one node, which its peers still reached. That node's shards took none of the gateway's events until the path was back.

**Cause.** Writes go only straight to the primary, and nobody is elected while its peers hear it.

**Lead for a fix,** untried. When a dial times out, let another node relay the connection, with the caller's token.

**Test.** `TestKnownWritesGoOnWhenCallersLoseThePrimary` in `internal/proof/sim`.
