# Checks in sealed datagrams

**Decision.** A client sends its checks in a *channel* of sealed datagrams to each node, and uses TCP only where those don't get through. This page built that for fleets.
It now holds [at every size of cluster, with quicker repairs](repairing-a-lost-packet.md), and [nodes confirm answers in datagrams too](passed-answers.md).

## The problem

With 96 nodes and 960 callers there are 92,160 connections for reads. Each costs a TLS handshake, two sockets and two goroutines, and after
a stall they all look silent and are dialed again. A throwaway prototype found that a packet costs about the same by TCP or UDP. Its datagrams
saved 43 to 78 µs a check all the same, and took the p99 from 65 ms to 8, because they need no dials, no bare ACKs and no socket for each pair.
It had no real keys and never sent anything again.

## The design

A *channel* stands in for a client's connection for reads. It delivers the same frames, once and in order, so neither the client's state machine nor
package `serve` can tell it from TCP.

### Delivery

| option | why, or why not |
| --- | --- |
| Each operation is a datagram, and the client's retries repair loss. | A doubled request's second acknowledgement says `duplicate`, and a lost reply makes an `exclude_event` value incomplete, so the node needs a cache of replies anyway. Slots need generations. A client hands its events to a stand-in *before* it asks, which needs order. Not built. |
| QUIC or DTLS from a library. | A public-key handshake, timers and ACK packets for each pair, which are the costs to be removed. The simulator couldn't run it. Not built. |
| **Two byte offsets in each datagram, whose spare room repeats all that is unconfirmed.** | Chosen. A double has no new bytes, and is dropped before anything reads it. The next datagram repairs a loss. The next request confirms a reply. |

Order costs little here: a pair in a fleet trades a few messages a second, so nothing waits behind a loss.

Only the client has a timer. It knows when it is owed something, and already pings then. The ping carries any lost request, and its reply carries any
lost answer or acknowledgement. A timer in the node would need bare confirmations from every quiet client, which are TCP's ACKs again.
A resend is one datagram each way, after 200 ms and then at doubling gaps, and a loss shrinks the window to one datagram. So loss can't feed on itself.

### Keys

PSP derives a packet's key from a master key and the header, so its receiver keeps nothing. But a node must remember what it has served
anyway, and it forgets that in a restart: a recorded request would work again, unless something fresh from the node is in the key.
So the design follows DTLS 1.3's resumption (RFC 9147): a sealed ticket with a secret, a stateless cookie, HKDF, and a window of 64 records.
It borrows the construction, and is not that protocol on the wire.

- **A channel opens in two round trips,** where TCP, TLS and the upgrade take three. Sending the first check with the hello would
  save both, once for each pair, and would let a recording be replayed to a restarted node.
- **Each channel does one X25519 exchange,** as TLS 1.3's `psk_dhe_ke` does. The first design had none, and the review found that a recording and a later leak of the nodes' key
  would then show every check, which TLS had not allowed. Each end keeps one private key for many channels, so a channel costs it one multiplication, about 50 µs.
- **Nonces are random** (`cipher.NewGCMWithRandomNonce`). A counter is safe across restarts, since the cookie changes the key, but not in a machine
  that is cloned with its memory. It costs 12 bytes, and limits a key to 2^32 records. It relies on the kernel reseeding after a clone.
- **A channel is bound to its client's address.** After a NAT changes that, the node resets and the client opens another. Migration would need path challenges.
- **A reset is not sealed,** since a restarted node has no key. It names an ID with 57 random bits, so it is harder to forge than TCP's, and does no more.
- **A ticket holds no rights,** only its token's hash. Nodes look the rights up in each turn, as for a connection, so a revocation needs no expiry.
- **Hello and welcome are padded to the largest size.** A path that drops large datagrams, in either direction, opens no channel.

### A frozen clock

A machine that is frozen together with its clocks wakes up believing in its lease. So each datagram has its sender's wall time, and a node
refuses one that is over 2 s ahead. Taken plainly, that rule has two faults.

- A caller with a fast clock would be refused by every node. So a client dates its datagrams from the *earlier* of its own time and that of its ticket's issuer,
  and goes on by its monotonic clock. Both must be fast to get a refusal. If either is slow, the rule sees only freezes that are longer by as much.
- Falling back to TCP at once would fetch the very answer that was refused. So the client asks other copies, and dials that node only after 1 s, which is two leases.

## Who takes them

A client takes datagrams in a cluster of more than 12 nodes, which is where acknowledgements begin to wait for a packet. On three nodes the prototype gained nothing, and neither did the light load below.
But at a high load they save three nodes 7%, so there [a client with many small packets](three-nodes.md#datagrams) now takes them too.

One run each, of 6 s on a busy machine, with TLS and no wrong answer:

| for a check | TCP | datagrams |
| --- | --- | --- |
| 3 nodes, 200 `pods` clients, 1,000 checks a second: packets, servers + callers | 15.8 + 17.7 | 13.4 + 13.1 |
| CPU in µs, while the machine's own round trip tripled | 666 + 949 | 973 + 1,239 |
| 13 nodes on two cores, 130 `service` clients, 2,000 a second: packets | 8.8 + 7.2 | 8.6 + 4.2 |
| CPU in µs | 935 + 529 | 849 + 455 |
| p50 and p99, ms | 10; 164 | 2.0; 46 |

A consumer's small batches use the channels too. In a fleet nearly all of them fit one datagram, and those for many nodes share a system call.

`lately consume` at first had none of that. It sent each shard's command from a goroutine of its own, over TCP, as often as every 15 ms. In a fleet it now opens channels, sends every 40 ms in the order of the primaries,
and lets the commands wait 0.5 ms for each other. Putting them in the client's own queues would have held each for another 40 ms. Two consumers of 13 nodes and 52 shards, at 5,700 events a second, one run each on a busy machine:
TCP segments fell by 4,100 a second, and datagrams rose by 1,440, where one each way for each node and tick makes 1,300. The consumers took 0.34 cores in place of 0.44, and the nodes 1.14 in place of 1.32.

## Keeping the map current

Each client fetched the map every 15 to 30 s, over a new TLS connection: about 60 handshakes a second in the fleet.

| option | verdict |
| --- | --- |
| Keep the HTTPS connection open. | It ties each client to one node, which may be cut off, and costs a socket and three goroutines. Not built. |
| Nodes announce every new version, and silence means none. | Every client would fetch within moments of each step of a move, and a client that sends nothing hears nothing. Not built. |
| **Ping one node 2 s before the fetch is due. The reply has the version.** | Chosen. Without a matching reply the fetch goes ahead, so older nodes, lost packets and idle clients need no rule of their own. |

A revocation changes the version, so a revoked client still fetches, and is refused. The reply also says whether the node has an archive, which no map does. Tickets are renewed every 5 to 10 minutes, which leaves two handshakes a second.
The first version let the reply count as proof that an idle TCP connection works. A firewall that forgot the connection just afterwards then cost a call, which the test of such firewalls found.

## Telling a firewall from a stall

Both look like silence, and the wrong guess costs a TLS handshake for each pair.

| rule | result |
| --- | --- |
| A channel that isn't open after 280 ms gives way to TCP for a minute. | 96 nodes collapsed in four runs of five at 30,000 checks a second, with up to 3,000 dials a second. A Go process that is short of CPU runs its timers long before it polls its sockets, so the replies had come and were unread. |
| **Read the socket before each timer.** A late reply still opens a channel. Once any has opened, a hello gets 1.2 s, twice. A client that believes in a firewall dials four nodes at a time. | No such collapse in the next four runs. |

After a stall of 2 s the fleet still made 9,166 dials. On 13 nodes with 246 clients, 960 such requests were fetches of the map, and 317 were consumers whose backlogs were too large for a small batch.
Now a client with channels fetches only after failures have suggested it for 2 to 4 s, or if a node has no copy of the shard. A backlog of up to 64 KiB for a node stays on its channel. Only the routine fetches were left.

A dead node was still taken for a firewall, until channels learned to [lie dormant](a-zone-that-returns.md).

## What went wrong

- The first run showed no difference. Local clusters claimed each port by holding its UDP twin, so nodes couldn't listen, and clients fell back to TCP.
- A refused channel was opened again at once, without end. 600 seeds had passed, since the judge didn't count datagrams. Now it does.
- The real shell panicked when asked to test a channel. The simulator had ignored that list.
- A channel stopped waiting only when new bytes came. So it repeated a message that needs no reply, at doubling gaps, until its first check: 42,000 datagrams a second in a nearly idle fleet that needed 17,000.
- Fetching the map later uncovered a client that waited for an election for ever. It forgot its dead node each second, which began the wait again.

## An independent review

A tester who wrote none of it read the design and the code beside RFC 9147. That found no way to read, forge or replay a request without the nodes' key or the ticket's secret. It is a reading, and no proof.

| against DTLS 1.3 | verdict |
| --- | --- |
| No Diffie-Hellman, as in `psk_ke` | **Weaker than the TLS that it replaced,** since the sealed ticket travels in the clear. The X25519 exchange was added for that, and then reviewed too. |
| No hash of the transcript | Sound, since nothing is negotiated. The key binds the version, direction, node, ID, cookie and public keys, and the hello's record authenticates the ticket. |
| 2^32 records for a key, where the RFC allows 2^24.5 of 16 KiB | Accepted. The largest risk is a repeated nonce, at 2^-33 after 12 hours of 100,000 records a second on one channel. |
| Failed forgeries are not counted | Accepted. Each has odds of about 2^-121. |
| Cookies and resets are not authenticated to the client | Whoever sees the traffic can send a client to TCP, as by dropping it. IDs come from a PCG with a random seed, so whoever has seen some may predict the rest. |
| A cookie lasts 10 s, and an ended channel is remembered for longer | Sound. A recorded hello gets only a new cookie, which gives other keys. |

The tester then put a relay between a gateway and 13 nodes with TLS, and made 10,780 checks. No unflagged count was short, none was too high, and no first try was called a duplicate.
That held again in 17,964 checks after the fixes.

| the relay or the operator | result |
| --- | --- |
| loses 15%; doubles 70% and delays by up to 30 ms; adds damaged copies of half | No check failed. The slowest took 0.66 s. |
| replays 439 datagrams at once, and 3,335 after three nodes have restarted | Only cookies and resets came back, each smaller than what it answered. |
| revokes the token | A second later, all 40 checks were refused. |
| drops one direction, or all over 400 bytes, from the start | The gateway used TCP within half a second, and datagrams again once they passed. |
| begins to drop them later | [Checks failed for 8 s](bugs/blocked-datagrams-stop-a-fleets-client.md). |

Two more findings concern the roll call. [A lost one was not repeated](bugs/a-lost-roll-call-is-never-repeated.md). And a sender that ends without `Close` stays listed for 5 minutes, so an election in that time has flags until their timer ends.

## What is left

- Tickets are sealed under a key derived from the nodes' private key. So nodes with other keys decline a ticket. A node's X25519 key lasts as long as its process.
- A socket's buffer is shared, so it is not fair between clients when it overflows. Channels are limited for each socket, and not for each token.
- A connection that is never idle stays on TCP, and a channel that is never idle keeps carrying large answers.
- A node's own HTTP calls use TCP.
- Over TCP, a machine that was frozen with its clocks can still answer stale.
