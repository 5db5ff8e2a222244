# One dial for a firewall

**The problem.** When a firewall begins to drop UDP, all of a client's checks fail for over 2.5 seconds, though TCP is open.
The client waits 1.25 s before it replaces a silent channel, 1.2 s for the new channel's hellos, and 0.2 s for a last datagram once TCP has replied.

**What we tried.** A client that has heard no datagram for 0.5 s, and waits for at least two nodes, pings one of them on a TCP connection for writes. Its channels stay open.
If the reply is prompt and one more datagram on each channel gets none, it leaves all channels at once.

| in the simulator, at 200 checks a second with a timeout of 20 ms | today | with the early ping |
| --- | --- | --- |
| 3 nodes: the last failure; failed checks; dials | 2.6 s; 483; 3 | 0.75 s; 142; 6 |
| 24 nodes: the same | 2.8 s; 537; 24 | 0.7 s; 145; 46 |
| dials when one of 24 nodes stalls for a second | 0 | 0 |
| dials when all nodes stall for two seconds | 0 | 1 |

**Decision: not taken.** Until TCP has been tried, a firewall and a stall of all nodes look the same to a client. So any client that is done with the first within two seconds dials during the second.
`TestAStallOfAllNodesCostsAClientWithChannelsNoHandshake` forbids that, since eager dials [once collapsed a fleet](checks-in-datagrams.md#telling-a-firewall-from-a-stall).
`TestAStallOfAFleetCostsItsClientsLittleWork` fails too, with 93 dials. The rest of the simulator's tests pass.
With three nodes, a thousand clients would greet each with over 300 handshakes just as it came back. Stalls come with every overload, and a new firewall rule comes once.

| Other options, not built | Why not |
| --- | --- |
| Ping only on a connection that is open already | It costs no handshake. But small batches travel in channels too, so most clients have none. |
| Keep one connection open for this purpose | It costs each client a handshake at its start and after each restart of that node, and a node a connection for each client of a small cluster. |
| Take an accepted TCP connection as the sign, with no TLS | The kernel accepts it for a stalled process too. |

The code is [an experiment](../experiments/README.md). Take it if real nodes show that one handshake for each client is harmless after a stall.
