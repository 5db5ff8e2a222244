# A zone that fails during a move stops shards

State: fixed

Found by an independent tester.

**How it showed.** A fourth node joined one of three zones, and both nodes of that zone were killed during the rebalance. Four shards refused reads and writes until they returned. `--safe-to-stop` had allowed each.

**Cause.** A move passed through four voters, of which a majority is three. It replaces a copy within its zone, so that zone had two of the four.

**Fix.** The copy that leaves and its replacement [share one vote](../swapping-a-voter.md).

**Test.** `TestAShardOutlivesBothEndsOfAMove` and the others in `internal/proof/sim/swap_test.go`; the model's scenarios of swaps, and its story `swap-ends-first`.

**Cost.** A new form of membership in the log, in checkpoints and in messages, from rules 6 on. Moves made before an upgrade has ended still pass through four plain voters.
