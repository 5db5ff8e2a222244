# `give-up` drains a node that is still opening its new disk

State: fixed

Found by `lately verify`, on a disk that took 2.8 s to open a directory.

**How it shows.** All three nodes lose power, and one returns on an empty disk. `lately give-up` is run for it before it has opened its directory. It is then drained, and not filled again, so every shard has two copies.
The verifier's next fault took those for three, emptied one, and the shards rightly waited for an operator. No answer was wrong.

**Cause.** A node with a saved map tells a survey that it is starting, and `give-up` then asks for another try. A node with an empty directory answered nothing until it had opened that, so it counted as lost.

**Fix.** It says that it is starting from the moment at which it has found its name in a map. Before that, nothing tells it from a lost node, so the verifier waits that long. `lately drain --undo` gives such a node copies again.

**Test.** `TestANodeThatIsOpeningAnEmptyDiskIsNotGivenUp` in `internal/daemon`, in which a named pipe stalls the disk.
