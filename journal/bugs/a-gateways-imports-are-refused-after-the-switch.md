# A gateway's imports are refused for some seconds after the switch of the rules

State: fixed

Found by an independent tester.

**How it showed.** In a cluster whose blocklists had been full, a new gateway that ran through the switch to rules 6 got `unavailable` for its imports, in 4 of 6 runs. That lasted 4 and 11 s in the two that were timed.

**Cause.** It built its chunks by its copy of the cluster's map, which it compares every 30 s. Under rules 6 a chunk must say when its erased keys were looked up.

**Fix.** An import that sees older rules fetches the map again before it builds its chunk.

**Test.** `TestAGatewayThatRanThroughTheSwitchImportsAtOnce` in `internal/tools/backfill`.

**Cost.** Until the switch, each chunk takes one more request.

`TestAGatewayThatRanThroughTheSwitchImportsAtOnce` went with [the code that served an older release](../serving-only-the-last-release.md).
