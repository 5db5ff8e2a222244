# A first try that reaches its primary twice is told `duplicate`

State: open

Found by the simulator, in one seed of 20,000. It hasn't been seen on real nodes.

**How it shows.** At commit b2ff4709, `go test ./internal/proof/sim -run 'Replay$' -seed 2000000002259` has a `Record` that is told `duplicate`, although no other call sent its event. The event counts once, so only its status is wrong.

**Cause, as far as it is traced.** The client's batch is in one log entry twice, with one salt, and neither copy has the bit that marks a resend. The first saves the event, the second finds it, and the client gets the second's reply.
The client used datagrams, and had been cut off from that node several times. Where the second copy came from is not known.

**Test.** None. Later commits changed the simulator's schedule, and that seed passes now, though nothing has mended the cause.
