# An old reset holds a client up for a second

State: open

**Found by** the simulator's seed 1000007604206 at `2a7d8517`, in a run of new seeds. No answer was wrong, and the event was saved.

**How it showed.** Three seconds after the last fault, a client's first calls to a healthy primary took 1.02 s.

**Cause.** That node's clock had been a day behind when a datagram of the client's was sent to it, so it ended the [channel](../../docs/internals/datagrams.md) for a time that was ahead. No reset reached the client,
which sent that node nothing for five seconds. An ended channel repeats its sealed reset for as long as the node remembers it. So the client then took the node for one that had just been frozen, and kept away for a second.

**What a fix needs.** The node could say "no such channel" once the reset is older than that second. The wait protects against a frozen primary's lease, so the change needs its own argument and a story, and none was tried.

**Test.** Only that seed.
