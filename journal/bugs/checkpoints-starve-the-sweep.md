# Checkpoints starve the sweep

State: open

Found by an independent tester.

**How it shows.** While a node wrote one checkpoint after another, expired data was not freed, and events were refused for memory.

**Cause.** `runBackground` (`internal/node/background.go`) does both on one goroutine, and gives the sweep 300 µs between two checkpoints.

**Lead for a fix,** untried. Give the sweep its own goroutine.

**Test.** None yet.
