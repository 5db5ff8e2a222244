# Spare time for hot checks

**Decision.** A node measures how busy its loops are. Hot checks and held events get what keeps that within three quarters. Ordinary checks are cut only once their queue stands.
A key is now hot by [its share and its type's rate](one-outbox.md), and not by its usual share, and a bot is also [held back by the other answers' tail](holding-a-bot-back.md). This page replaced the rules of [the first limit](one-order-of-work.md), and kept its protocol.

[A later page](one-outbox.md) replaces the usual shares, and the pace of held events.

## The problem

Beside a bot of 20,000 checks a second, 0.46 to 1.4% of other checks failed, and the aim was 0.1%. The limit had 15 tuned numbers, and modes that no one could predict. Honest keys failed as `hot_key`:
8,963 times in a flood of ordinary checks, and 329 times on 96 machines that were 21% busy and stalled now and then.

## What a trace showed

One real node with one core stood for one of three, so that three cores could overload it. A throwaway patch logged its reads, waits, cuts and turns every 5 ms, beside a profile.
The bot's start failed next to nothing. The failures came in spells of 30 to 150 ms, with these causes:

| cause | seen as | change |
| --- | --- | --- |
| Clients raised the pace of held events until the node was 8 ms behind. That is already too late for a check of 10 ms. The pace also grew while something else held the events back. | A node that was 99% busy, with 98% of the bot's checks cut | Acknowledgements slow the pace once the loops have no time to spare, and it grows only while it is used up |
| A few held events got a packet of their own every 20 to 40 ms, from each of 200 clients. | A node went from 45 to 70% busy with few of the bot's checks | They wait for a read to share with, until they fill a packet or 250 ms have passed |
| The overlay of a hot key was thrown away twice a second, and grown again. | Single reads of 4 to 11 ms; page faults under `countNext` | It keeps its memory |
| While a bot kept the limit alive, any stall made it cut ordinary checks too, for 150 ms. | Twice the failures that the stall itself caused | Ordinary checks have a limit of their own, which needs a standing queue and ends 50 ms after its last cut |

Two smaller changes followed. A turn now sends at most 32 packets of acknowledgements, since one entry of a hot shard has writes of every client. And bulk work gets what the loops leave of three quarters of the cores, where it had what they leave of all.

We didn't measure these one by one, since stalls of that machine failed as many checks as each of them.

## The limit

Waits say that a node is full only when it is too late: they averaged 0.1 ms at 45% busy, 0.4 ms at 75%, and several milliseconds near 100%. So the first limit had to guess at the distance, with a spare share, a wary mode and three rates of growth.
The share of time that the loops work says it directly. Hot checks get the rate at which that would be three quarters, and none of it while reads are slow. Nothing is searched for, and five numbers went, for one new one.

| option | result |
| --- | --- |
| Busy for at most 70% | In the simulator, a sale that the nodes could carry lost 2.5% of its checks in two seeds of four. With 75% it lost none in six |
| **75%** | Beside a simulated bot, 0 to 42 payments failed at its start and none of 6,300 afterwards, in twelve runs |
| Fall to 90% of what is answered at any slow moment | 82% of the capacity was answered at twice the load. Moving there over 50 ms gave 92% |
| Count a standing queue only from when reads are about to fail | With timeouts of 2 s, the queue took 10 s to drain |
| Let any four slow intervals make a standing queue | A random seed cut checks on an idle node, whose few reads the network had delayed |
| Give each rank at least a sixteenth of the node's reads | A refilled node that was busy catching up refused an honest merchant 262 times, by our reading of the codes. **A sixteenth of its time** leaves such a key alone |
| Start held events at their own rate, and not slowly | Three runs showed no gain |
| A limit by shares alone, with no rates | A fleet's clients hear from a node every 400 ms, so it would take over 5 s to lift. By reasoning |
| Merge a client's held events into one command for each shard | By the trace it would save about a quarter of their cost, since the overlay and three copies' applying remain. Not built |
| Have a bot's checks wait to share packets | With 200 clients, a third would find another within 2.5 ms. By reasoning |

A node that shares its core is seldom that busy. There only the waits protect ordinary checks, as before.

## Who is hot

A merchant with 8% of a fleet's payments has two thirds of its node's reads. It is not what has changed when all traffic doubles, or when its node stalls. So a node keeps the average share of its busiest keys and clients,
over five minutes in which it has cut nothing, and a key is hot at 15 points above that.

We had turned this down because a bot can start slowly. It can, and then gets `overloaded` like everyone else. But it could already get that by using many cards, so it gains nothing new.

After an outage, clients send their backlog at once, and a key with 60 checks a second seemed to have thousands. Such reads are now marked, and don't count. `lately verify` with 14 faults then met no `hot_key`.

## Results

These ran alone on a 32-core Zen 3, while these changes and others were landing. Each figure is one run.

    lately bench --callers service --history 2 --check-timeout 10ms --count-system-calls=false --server-cpus 0-5 --checks-per-s 15600 --scenario NAME

| 3 nodes of two cores | before | after | aim |
| --- | --- | --- | --- |
| `bot`: other checks that failed | 1.06% | 0.15%; 0.12%; 0.008% | 0.1% |
| the bot's checks that were answered | 12% | 14%; 24%; 32% | |
| `check-overload --check-capacity 26000 --overload-factor 4`: the worst second's answers, of the capacity | 179% | 177% | 90% |
| failed checks in the six seconds after it | 373, 1,493, 0, 0, 0, 36 | 405, 0, 103, 0, 0, 0 | none after 2 s |
| honest checks that failed as `hot_key` in it | 8,963 | 2 | none |
| `new-disk`: failed checks, all [in the kill's second](bugs/a-quick-restart-fails-checks.md) | 1,540 | 27; 99, which is 0.06 and 0.21% of three seconds | 0.1% |
| `add-node --server-cpus 0-7` | 0.016% | not run | 0.1% |
| `drain-node --server-cpus 0-7` | not run | 0.006% | 0.1% |

| `--nodes 6 --checks-per-s 12600`, about half of their capacity | failed |
| --- | --- |
| `bot` | 0.58% |
| `new-disk` | 907 checks; with bulk work kept within three quarters too, 2 and 263. Of the last, 262 were `hot_key`, before the floor counted time |
| `add-node --server-cpus 0-6` | 0.01% |

Later runs, once small clusters used datagrams, had `--warmup 4s --ramp 2s`. On 3 nodes the bot failed 0.11% of other checks in both of two runs, and 46 and 48% of its own were answered.
On 6 nodes at 16,000 checks a second it failed 0.22%, nearly all in its first second. A flood of four times their 23,000 got 210% in its worst second, and 4 checks failed from 2 s afterwards.

The last runs, with the floor that counts time, met a host that stole 1.4 cores. The bot then failed 0.35, 0.48 and 1.8% on 3 nodes, and `new-disk` about 3.4% on 6 nodes at 16,000 checks a second.
So they neither confirm that floor nor clear it.

The earlier figure of 43% for a flood's worst second came from a run beside another cluster, and didn't come again.

What remains beside a bot is a few single stalls of about 10 ms. On our busy machine, a profile put such stalls down to the node's garbage collector, to the trimming of its log, and to other programs on its core. We didn't trace those of the quiet machine.
Beside a bot, a node still allocates about 12 MB a second, as pooled entries and overlays grow to the hot shard's size. It then collects about every 10 s, so that is the next thing to remove.

## What it costs

- A hot key loses checks on a node that is over three quarters busy, although the node could have answered more of them.
- A merchant is hot for some minutes after its shard has moved, since the new node doesn't know its usual share.
- A flood is cut 50 ms later than it was.
- Once a flood has lasted 15 s, its held events can wait no longer, and take their part of the node. At four times the capacity for 24 s, one node then answered 38% of its capacity in the worst second, and lost no event.
