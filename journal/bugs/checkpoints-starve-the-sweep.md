# Checkpoints starve the sweep

State: fixed

Found by an independent tester.

**How it shows.** While a node wrote one checkpoint after another, expired data was not freed, and events were refused for memory.

**Cause.** `runBackground` (`internal/eventloop/background.go`) does both on one goroutine, and gives the sweep 300 µs between two checkpoints.

**Fix.** The sweep has its own goroutine.

**Test.** `TestTheSweepGoesOnWhileACheckpointWaits` in `internal/eventloop`.

**Cost.** Up to a quarter of a core more, while memory is short and checkpoints are written.
