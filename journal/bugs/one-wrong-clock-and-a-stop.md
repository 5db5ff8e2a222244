# With one clock off, the loss of a good node stopped every shard

State: fixed

**Found by** an independent tester.

**How it showed.** One clock of three was 2 s off, and `lately status` called every node safe to stop. Once a good node had stopped, no shard read or wrote.
Clocks at -0.6 s, 0 and +0.6 s did the same when the middle one crashed. Also, a node or gateway whose clock was hours ahead rejected a valid check and its
event as `invalid`.

**Cause.** `judgeClock` gave up a trusted clock when most *reachable* peers disagreed, and one peer can be most. The rejection came from
`refuseSincePastKeep`, which measured `since` against the forwarding process's clock.

**Fix.** A trusted clock that hasn't stepped stays trusted until a majority of the node and all its witnesses disagrees. A clock that steps and is set
right is trusted again at once. The status calls a node unsafe to stop if it has a group's only trusted clock. The client refuses a `since` only if the
event's own time puts it out of reach too.

Keeping trust has one danger: a machine that is frozen with its clock sees no step. So a node also gives up its clock if a trusted one is over 5 s ahead,
unless a majority agrees with its own.

**Tests.** `TestOneWrongClockAndOneNodeDown` in the simulator, `TestVerdicts` in `health`, and `TestAFastClockRejectsNoValidCheck` in `client`.

**Cost.** Two nodes that are left of three may serve with clocks up to 5 s apart, if both were trusted before.
