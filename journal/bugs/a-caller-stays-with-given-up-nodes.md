# A caller that reaches both sides stays with nodes that were given up

State: open

Found by an independent tester.

**How it shows.** Two nodes of three are only cut off, and an operator recovers the third. A gateway that reached all three went on using the two for up to 3 s. In each of 6 runs, 1 to 8 trusted answers lacked 20 acknowledged events. The events that it saved meanwhile were lost, with a flag.

**Cause.** The two nodes answer as usual, so a client learns of the recovery only when it next calls a survivor. By reading, a client that has no reason to call one waits for a routine refresh of its map to pick one.

**Fix.** None was tried yet. A client could ask a member that its peers have lost for its lineage every second, as it asks a standby. That only shortens the time. To end it, the recovered side must wait until the others [can no longer serve](given-up-nodes-acknowledge-after-a-vouch.md).

**Test.** `TestKnownACallerThatReachesBothSidesStaysWithGivenUpNodes` in `internal/daemon`, with the client that a gateway uses. It races with that client's next call to the survivor.
