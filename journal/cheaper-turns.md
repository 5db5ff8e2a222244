# Cheaper turns, and loops that lose their cores

**Decision.** A frame's pieces cross the kernel as one. A loop holds as little as it can that the other loop needs:
no sockets of clients while it steps the host, no lock of a peer's channel, and no socket's queue once its send has stalled. An idle loop still sleeps in the poller, and acknowledgements are unchanged.

**The late checks on robbed cores fell by a half or more. A check's CPU fell by only 2% on the loopback, and by under 1% in zones.**

## Method

Unless a table says otherwise, figures are from an Intel Xeon (family 6, model 207) with 32 virtual cores, of which the host stole none. *Zones* is the bad day without trouble, on six nodes of two cores with 192 shards, at 62,500 checks a second unless a row says otherwise.
*Loopback* is three such nodes. Variants [took turns every 197 ms](../experiments/waits-and-stalls.patch) in all processes. Only the columns of one run compare: other work on the same host moved a check's CPU between 108 and 160 µs within one run.

## Where the kernel's time goes

| percent of the nodes' samples, before | loopback, 70,000 a second, 85 µs a check | three nodes in zones, 35,000 a second |
| --- | --- | --- |
| `sendmmsg` | 11.3, of which 5.3 deliver the packet | 9.8, of which 4.3 are the test network's |
| `recvmmsg` | 3.8 | 3.1 |
| `epoll_pwait` | 0.9 | 1.6 |
| sealing and opening datagrams | 3.5 | about 3 |
| reading the clock | 2.1 | 1.8 |
| all system calls | 19.0 | 21.6 |

**Wrong guess: route lookups matter.** All of `udp_sendmsg` outside building and sending the packet is 0.9%, so connected sockets weren't built. The loop's own code has about 1%, so its shared cache lines were left alone too.
What can be saved is the number of packets and of turns, whose cost lies in cold caches all over the program.

## What each change gains

Each column adds to the one before. The second is a throwaway prototype of the spacing that the tail now has.

| | before | spaced `Forward`s | **pieces leave as one** | a nap |
| --- | --- | --- | --- | --- |
| loopback, 66,000 a second: µs a check | 89.5 | 87.0 | 85.1 | 82.0 |
| its p50, ms | 1.13 | 1.28 | 1.18 | 1.33 |
| zones, 80,000 a second: µs a check | 114.9 | 110.3 | 109.6 | 103.7 |
| its messages to the kernel, for a check | 6.1 | 5.4 | 4.1 | 4.1 |
| its turns | 1.18 | 1.18 | 1.19 | 0.78 |
| its p50, ms | 2.23 | 2.58 | 2.53 | 2.53 |

The callers were late in the second run, so its tail says nothing.

**Segmenting** [had gained nothing](the-last-microseconds.md#what-each-change-gains) when only the sender did it, since the kernel then cut the frame up itself. With `UDP_GRO` at the receiver it stays whole on the loopback.
The test network takes one segment at a time, so zones gain almost nothing. No network card was tried. A route that can't segment makes the send fail, and the socket then sends single datagrams for good.

A step that is due by the clock also no longer asks the kernel for the process's CPU time, which the host needs once in a heartbeat. All the work of such ticks had been 0.6% of the samples. That wasn't timed again.

## A nap won, and then lost

A loop that ran out of work napped until 150 µs after its last poll, if its node had needed a second loop in the last 20 ms. It was in the product for half an hour, on the strength of the table above. Each cell has the figure without it, and with it:

| | µs a check | p50, ms | the median period's p99, ms |
| --- | --- | --- | --- |
| zones | 111.4; 106.7 | 2.03; 2.13 | 3.9; 4.0 |
| that, with cores stolen | 112.8; 108.7 | 2.23; 2.33 | 5.7; 5.8 |
| the sale, with late callers | 106.8; 105.1 | 2.73; 2.88 | 12.5; 16.8 |
| loopback, overloaded at 78,000 a second | 75.9; 75.0 | 3.2; 3.5 | 9.6; 11.4 |
| six nodes of one core on the loopback, 40,000 | 113.8; 107.3 | 0.93; 1.08 | 1.8; 2.0 |
| three nodes that share four cores, 30,000 | 116.3; 114.5 | 1.18; 1.18 | 4.7; 5.3 |
| **a quiet Zen 3,** zones, 31,000; the median of three runs | 296; 294 | 3.03; 3.13 | 6.1; 6.2 |

**Wrong guess: CPU saved is headroom.** [We had made that mistake before.](packets-of-a-check.md#what-didnt-lower-the-cost) The nap saves time in which a loop would have slept. Where a node is short of CPU, its turns are long without it. No run had a better tail with it, so it went.

| an idle loop, zones | sleeps in the poller | naps until 150 µs after its poll | until 300 µs | for 100 µs from now | spins until 150 µs |
| --- | --- | --- | --- | --- | --- |
| 30,000 a second: µs a check | 138 | 133 | 166 | | |
| its p50, ms | 1.98 | 2.03 | 2.33 | | |
| 35,000 a second, another run: µs a check | | 128 | | 127 | 283 |
| its p50, ms | | 2.08 | | 2.08 | 2.08 |
| the Zen 3 as above: µs a check | 296 | 294 | | 287 | 354 |
| its p50, ms | 3.03 | 3.13 | | 3.28 | 3.08 |

**A longer nap costs a fifth more, although it halves the turns.** That is probably why an earlier prototype lost 16% in zones. We had blamed its lack of a gate. Our reading now is that a host polls for 200 µs before it gives a halted
virtual core's processor away, after which the caches are cold. We couldn't see the host. With the kernel's timer slack of 50 µs, the shorter naps just stay below that. Spinning spares every wake-up, and shortened no wait.

## Stolen cores

[A thief](../experiments/steal) took a twentieth of the cores, in bursts of 0.5 to 3 ms. With only the callers robbed, 0.1% of checks were bad, and with only the nodes, 0.9%. The six nodes lost 600 ms in each second.
These were the phases that then took over 0.7 ms:

| | answering | chores | a step | sending a step's datagrams | within those, asleep on a lock |
| --- | --- | --- | --- | --- | --- |
| ms in each second | 290 | 124 | 103 | 68 | 110 |

The locks were a shard's pending events (30 ms), a peer's channel (22), the unconfirmed answers (18), the shard itself (14) and the queue of writes (10). So a robbed loop often stopped both.
The channel's lock is gone: its two directions share four atomic numbers. That wasn't timed by itself. The other changes took turns, with nodes and callers robbed, and with the nap:

| two runs of about 50 s | before | **askers are shared before the step** | **and a stalled flush is overtaken** | and reads sidestep a locked shard |
| --- | --- | --- | --- | --- |
| over 4 ms, % | 10.1; 15.0 | not run; 11.4 | 7.6; 10.7 | 6.8; 10.4 |
| over 8 ms, % | 0.40; 0.86 | not run; 0.54 | 0.11; 0.37 | 0.08; 0.77 |
| the median period's p99, ms | 5.8; 6.5 | not run; 6.1 | 5.4; 5.9 | 5.3; 5.7 |

The first run leaves out its last 9 s, in which all processes took half as much CPU again and a tenth of the checks were late. With them its second row is 2.1, 1.1 and 1.4%. In the second run a stall of writes also had 0.3% of the checks flagged. A few bad periods make up that row, so the other two are surer.

- **A turn takes its peers' frames first,** and meanwhile kept the clients' sockets that its poll had claimed. The other loop then found nothing to do. They now go to the shared queue first. That also halved the time in long turns with nothing stolen.
- **One goroutine at a time sends a socket's datagrams,** to keep their order. Now another takes over once a call has lasted for 400 µs. The overtaken frames count as lost, and were late in any case.
- **Sidestepping was left out.** A read that found its shard locked for 50 µs was held, and tried again in later turns. That removed nearly all sleeps on shards' locks, but gained only 0.1 ms at the p99, and would add one more way in which reads change their order.
  It is in the same patch.

**Not tried: moving the robbed loop to the free core.** That would beat this thief, which runs inside the guest. A thread on a core that the host has taken can't be moved.

**What stands in the way.** By the kernel's timestamps, 2 to 3% of the clients' datagrams wait over 1 ms in a robbed node's socket. A node with one thread would have 2.3%, by calculation. A client's channel belongs to one socket and the host to one loop at a time,
and a check meets up to six nodes. Loss takes its part too: one short run without it had 0.08% over 8 ms.

## Stalls of writes aren't TCP's

Most long runs in zones have a moment in which acknowledgements take 150 to 250 ms. **Wrong guess: BBR's probe of the round trip,** which narrows a connection to four packets for 200 ms. We sampled every connection's state each 25 ms,
in two runs of 32 s on three nodes. The probe showed a few times, and delayed no batch beyond 70 ms. All three stalls came with fsyncs of over 20 ms, on a disk that other work shared. In a third run CUBIC took turns with BBR, and both took 112 µs a check.

## Bare acknowledgements stay

They were 0.1 packets a check at 62,500 checks a second, and 0.37 at 30,000, since an acknowledgement rides with its client's next answer. It already waits for 40 of its promised 50 ms.
A node could add its own to the answers that it passes on, but only the two nodes in a client's zone pass it any. That would save a third of them, or under 1% of the CPU, by calculation. Sending them by way of the nearest node only moves the packet, unless that node holds them.

## A hot card, a long log and the edge

Three nodes ran on the loopback, on cores of their own, while another such cluster shared the disk. The first run of each row had the nap, and the others are of commit 5de36c5f. The edge's run was cut to 30 s after the edge, and the log to 1.2 GB.

| each run | p99, ms | its worst second | the slowest check |
| --- | --- | --- | --- |
| `hot-card`, 30,000 checks a second; the p99 is the neighbours' | 1.9; 1.6; 1.5; 1.5 | 2.6; 2.2; 3.1; 2.0 | 9.4; 5.6; 9.2; 8.3 |
| `window-edge`, 30,000 | 1.5 | 2.5, and 2.2 from the edge on | 9.2 |
| `long-tail`, 15,000 | 1.3; 1.4; 1.3 | **15.1; 11.0; 8.2,** all in the outage | 29; 23; 23 |

No check failed. The long tail's worst second misses 8 ms: a third of the primaries die in it, and their checks have a timeout of 2 s. In the third run of the hot card, 634 of the bot's events were refused, which we didn't trace.

In the traced runs of the first two rows, only 18 turns took over 4 ms, and no node had an election. So [the earlier misses](hot-card.md#three-runs-on-a-shared-machine) were probably their machine's. While the long tail was written, at 60,000 checks a second, one collection made checks late for 33 ms.

**A trap: other work at idle priority spoils a measurement.** Compilers on the callers' cores made 3 to 80% of the checks late.
