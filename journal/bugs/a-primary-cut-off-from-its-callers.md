# A primary that only its callers can't reach takes no writes

State: fixed, but for [a limit](../inherent-limits.md)

Found by an independent tester.

**How it showed.** A gateway lost its path to one node, which its peers still reached. That node's shards took none of the gateway's events until the path was back. So it was for a node's own HTTP callers when one link between two nodes broke.

**Cause.** Writes went only straight to the primary, and nobody is elected while its peers hear it.

**Fix.** If a dial has failed and another copy still names that node as primary, the client has that copy's node relay its next connection (`client/relay.go`, `transport/relay.go`, `server/relay.go`). Writes resumed after 4.4 s in both cases. Every 5 s the client tries the direct path, and returns to it once it works.

The relay only copies bytes, to a node of its map, for a caller with a valid token. TLS and the handshake run from end to end, so it lends no right.

**A bug in the first fix.** With a relay at hand, the direct dial had only 500 ms. An independent tester found that a gateway 300 ms away then never reconnected while its relays, of the last release, refused. A failed relay is followed by a direct dial with the full time (`TestAFarClientReconnectsThoughNoNodeRelays`). A client that far away keeps a working relay until that connection ends.

**Quiet clients,** found by an independent tester. One whose calls were shorter than a dial never got a relay. Drop all packets between a gateway and one primary of three nodes, and save an event on that node's shard
every 5 or 10 s, with a timeout of 200 ms or 1 s. None is saved in 70 s (2 of 2 runs). With two calls a second, or a timeout of 2 s, writes resume.
`noteNamedPrimary` takes a relay only from a reply that comes after a dial has failed. Such a call has ended by then, and `reviewFailure` in `client/node.go` makes an idle client forget the failure before its next call.

A first fix had the client remember that much of a forgotten failure (`TestAQuietCallerGetsPastACutFromItsPrimary`). With 200 ms, still none was saved: such a call ends before the 250 ms after which it would ask another copy.

So an idle client needs no further call. Before it forgets a failure, it dials the node once more, with a random node as its relay (`Client.seekWayRound`). That replaces the first fix.
On real processes, 5 or 10 s apart and with 200 ms to 2 s, only the first call then failed, in one run of 70 s. `TestOneShortCallIsEnoughToFindAWayPastACut` failed before.

[One rule](../one-question-about-a-path.md) has since replaced `noteNamedPrimary` and `seekWayRound`.

**The limit.** A client learns of a cut only by a call, so its calls fail for about 4 s from the first, even if that comes long after the cut. Only pings on idle connections could tell it sooner, and that was not tried.

**Rejected.** Letting a client force a handover would let any token move primaries. Relaying after every failed dial would make a dead zone cost the other nodes a handshake for each client and dead node, every few seconds.

**Tests.** `TestWritesGoOnWhenCallersLoseThePrimary` in `internal/proof/sim`, and those of `internal/daemon/relay_test.go`, on real processes with TLS. The former first gave an idle client 2 s for a call long after the cut. A client learns of a cut only by a call, so that call has 5 s. `TestAnIdleCallersFirstCallGetsPastACutWithinFiveSeconds` checks that bound by itself.

**Cost.** One more hop during the cut. A silent node costs its peers one handshake for each client that meets it and falls idle. The primary's audit log shows the relay's address, with the caller's token. Nodes and Go clients of the last release don't relay.
