# `give-up` drains a node that is still opening its new disk

State: open

Found by `lately verify`, on a disk that took 2.8 s to open a directory.

**How it shows.** All three nodes lose power, and one returns on an empty disk. `lately give-up` is run for it before it has opened its directory. It is then drained, and not filled again, so every shard has two copies.
The verifier's next fault took those for three, emptied one, and the shards rightly waited for an operator. No answer was wrong.

**Cause.** A node with a saved map tells a survey that it is starting, and `give-up` then asks for another try. A node with an empty directory answers nothing until it has opened that, so it counts as lost.

**What to do.** Wait until `lately status` shows the node as up, as the verifier now does. Otherwise `lately drain --undo` gives it copies again.

**Fix.** None yet. The node could say that it is starting from the moment at which it has found its name in a map.

**Test.** None, since it needs a disk that stalls while the node opens it.
