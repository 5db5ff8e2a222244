# A gateway went over to any other cluster at one of its addresses

State: fixed

**Found by** a code review, and shown by an independent tester in two ways. Nodes started without their volumes and `lately init` ran. Or one of the gateway's
`--addr` went to a second cluster, and the real nodes stalled for 5 s.

**How it showed.** The gateway answered 0, complete, for a card with 50 events, and acknowledged events that its cluster never got.

**Cause.** To follow a restore, `Gateway.probe` took 2 s of silence, and any other cluster ID at any configured address, for a replacement. A new token's client
also belonged to whichever cluster answered first.

**Fix.** A gateway has one home, the first cluster that it reaches, and dials only that for every token. It moves only to a cluster that has the same hash
secret, which a restore keeps and `init` doesn't. That cluster must have finished its restore, and answer at more than half of the configured addresses, while the
home answers at none. The secret alone would let a stall send the gateway to a test of its own backup. It never returns to a cluster that it has left.

**Sibling.** The Python and Java clients never asked which cluster answered. Data replies carry a hash of the secret, in the header `Lately-Store`. The clients send
back the first that they got, and a node or gateway of another cluster refuses before it does anything.

**Tests.** `TestACallThatNamesAnotherStoreIsRefused`, and one test in each of those clients. `TestAGatewayIgnoresANewClusterAtItsAddresses` and `TestAGatewayWaitsForItsStalledClusterBesideATestOfItsBackup`, on real processes.

**Cost.** After an `init`, or a restore that takes over half of a gateway's addresses or fewer, the gateway answers 503 until it is restarted. After an `init`, a Python or Java client must be made anew, as a Go client must.
