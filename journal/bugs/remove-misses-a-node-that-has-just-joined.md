# `remove` misses a node that has just joined

State: fixed

Found by CI, where `TestAnIdleClientOutlivesTheReplacementOfAllNodes` failed once.

**How it shows.** Add three nodes to three, wait until `status` lists six, and at once run `remove n1 n2 n3` with a new node's address. It refuses: "that would leave 2 active nodes for 3 copies of each shard". Nothing changes, and a second try works.

**Cause.** `drain.Start` judged the request by the map of the one node that it asked, which trails the catalog for a moment.

**Fix.** Before it refuses, it asks every node of that map, and judges by the newest answer. The test that failed is unchanged.

**Test.** `TestADrainCountsANodeThatTheAskedOneHasNotHeardOf` in `internal/tools/drain`.

**Cost.** A refusal takes up to a second longer while a node is silent.
