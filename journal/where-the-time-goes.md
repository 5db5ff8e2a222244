# Where the time goes at full size

**Result.** On 96 machines, a check waits for hops between machines, and hardly for any work. At `0f202fb8` it took 2.6 times as long as a direct round trip.
In [a second run](#the-second-run) it took 1.4 times as long, since [the secondary passes the answer on](passed-answers.md) and [a node that stalls in pieces loses its primaries](slow-nodes.md).
[Quick elections](electing-at-once.md) stayed calm there. In [a third](#the-third-run), 0.02% of checks were flagged and not 2.5%, and the p99 waited for a few robbed primaries that a rule had excused.
In [a fourth](#the-fourth-run), without that excuse, the p99 was 1.0 to 1.7 times a direct round's, and not 2.3.
In [a fifth](#the-fifth-run), a check cost as much as in `1bcdac62`, whatever a few busy nodes had gained, and a sale filled one node's socket.
All sections before the second run are about the first.

## The questions

One machine [can't hold the fleet](fleet-on-one-machine.md), and the last run on [separate machines](fleet-on-separate-machines.md) came before a secondary confirmed each answer. We wrote these questions down before borrowing any machines.

1. With 96 nodes on machines of their own, how far is each phase from the least that the hardware could need, and what do the machines wait for?
2. Why are the last machines and the slowest checks last: a slower machine, more work, a fault, or waiting for others?
3. Do primaries leave machines whose time is stolen, and do they stay put otherwise?
4. What breaks first under more load, a bot, a sale on one merchant, or a timeout of 10 ms?

## The answer

**A check waits for hops between machines whose hosts steal their time, and hardly for any work.** It took 1.08 times as long as bare packets on its own route, but 2.6 times as long as a direct round trip.
The nodes' machines computed for 7% of the time. Only 23% of checks were good, where 65% of bare direct rounds came within 8 ms. So these machines can't show 8 ms, but they show what each extra hop costs, and whether Lately goes round a slow machine.

None of 8.6 million judged answers was wrong, no node crashed, and no event failed up to three times the load.

## The table

Commit `0f202fb8` with its profile-guided build, and only `--peak-is-sale` added to its benchmark, at full size: 96 four-core nodes in three zones, three copies, TLS, 960 clients and 32 consumers on 32 more machines, 60,000 checks and 400,000 events a second, and 60 million accounts.
The history is 20 events an account, and not the usual 100, which would have taken over 20 minutes to load. Checks have a timeout of 2 s. Each row is one run. [The method](#method) has the machines.

*Half*, *90%* and *last* say when so many of the machines had finished. The shares are those of the nodes' cores, in percent. *Kernel* is the node's own system calls, half of which send. *Network* is the tunnel that carries these machines' packets, with interrupts and the rest of the kernel.

| phase | half | 90% | last | the limit, and how we counted it | compute | kernel | network | disk | stolen | idle, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: from `init` until a node is ready | 0.84 s | 0.89 s | 1.09 s | 0.1 s, calculated: four round trips, and 0.05 s to open a directory | 1 | 2 | 4 | 0 | 5 | 87: for `init`, and for peers that refused a first dial | There is no tail to speak of. |
| history: a loader's share of 1.2 billion events | 219 s | 253 s | 283 s | 105 s: the CPU time that the machines used, over all their cores. The nodes' own is 44 s. | 11 | 7 | 23 | 1 | 11 | 47: probably for each chunk's slowest shard, as a loader has 16 chunks in flight | Slower machines. The last three loaders had 39, 30 and 26% stolen, and the median one 7%. |
| **a typical check: 14.1 ms;** by load machine | 12.5 ms | 21 ms | 42 ms | **5.4 ms** for the slowest of four bare round trips; **13.1 ms** if each also goes to a second node and back | 7 | 5 | 21 | 0 | 15 | 53: for packets. A read spends 0.06 ms in its node. | Slower machines. Callers with under 10% stolen had 11.8 ms, and those with over 30% had 21.5. |
| **the slowest 1% of checks: 172 ms;** by load machine | 123 ms | 143 ms | 1,343 ms | **95 ms** direct; **155 ms** by a second node | | | | | | the same run | The last caller had 58% stolen. It isn't [more work](#why-the-slowest-are-slowest). |
| a typical acknowledgement of a batch: 86 ms; by consumer | 84 ms | 94 ms | 119 ms | 15 ms: that longer route, and an fsync of 1.4 ms | | | | | | for gathering and rounds, by design. A write spends 15 ms in its node. | as for checks |
| the slowest 1% of those: 360 ms; by consumer | 303 ms | 328 ms | 2,294 ms | 170 ms: the route's p99, and the fsync's of up to 16 ms | | | | | | the same run | as for checks |
| a kill: each load machine's longest check in that second | 486 ms | 519 ms | 536 ms | 20 ms, calculated: a refused packet, a vote and a retry | 6 | 5 | 21 | 0 | 13 | 55: for the lease of 500 ms | Waiting for others: all wait for the same lease. 1,900 answers were flagged, and none failed. |
| a lost zone: the same | 760 ms | 839 ms | 881 ms | the same | 9 | 6 | 24 | 0 | 13 | 48: for the lease, and 124 elections | The same. 24,000 answers were flagged, and none failed. |
| recovery: from that zone's restart until a node is ready | 10.0 s | 12.0 s | 13.3 s | 2 s, which the quickest took. Replay and catching up need up to 10 s of one core. | 14 | 6 | 14 | 1 | 10 | 56: for [all copies to be caught up at one instant](#what-to-change) | Waiting for others. Two of the last three had under 6% stolen. |

The host stole 10% of the median node's time in the steady run, 35% at the 90th percentile, and 58% of the worst. The load machines were alike. No machine is left out of this table.
A check's own event was acknowledged in 737 ms, and 950 ms at p99. Plain reads counted it after 46 and 156 ms, which misses the bound of 50.

A node took 713 µs of CPU for a check and its events. By `perf` on four nodes, the engine is 20% of that, ciphers 6%, the kernel 37%, and all else 37%. So the work that no design avoids is about 140 µs here.

## What a hop costs

Each cell is the slowest of four, as a check has four entities. The bare packets ran beside the load, from the same machines.

| | machines on a path | p50, ms | p99, ms | within 8 ms |
| --- | --- | --- | --- | --- |
| bare: to a node and back | 2 | 5.4 | 95 | 65% |
| bare: to a node, to a second, and from there back | 3 | 9.6 | 126 | 41% |
| bare: to a node, to a second, to the first again, and back | 3 | 13.1 | 155 | 26% |
| a check, which takes that last route | 3 | 14.1 | 172 | 23% |
| a check of `a680ff8b`, where no secondary confirms, beside a direct 5.2 and 106 | | 7.3 | 143 | 55% |

The last row is from a new cluster on the same machines, with half an event of history. So [the tail](the-tail.md) doubles the median wait here. An answer that the secondary passes on should win back about half of that.

## Why the slowest are slowest

- **Stolen time, and not work.** How often a node was the last of a late bare round follows its stolen time (a correlation of 0.94), and not its reads (−0.28). The worst quarter of the nodes were last in 69% of those rounds.
- **The hottest merchant's node** had 6,900 reads a second against a median of 2,400, and used 0.56 of a core against 0.44.
- **Primaries never moved without a reason.** All 70 slow periods, on 24 nodes, began after three seconds in which at least 48% of the machine's time was stolen.
- **But they mostly stayed when they had one.** After 282 of 318 stretches of 10 s with over 40% stolen, the node still led shards. A node that we stopped for a third of the time, in pieces of 5 to 30 ms, kept its four primaries for all 25 s, twice.

**A wrong guess.** We first blamed [pacing](sharing-cores.md) for the gap to the direct round trip, since it counts stolen time as busy, and nodes with over 30% stolen woke less than half as often as the others. A throwaway build then changed its mode every 7 s, three times each. Pacing explains about a tenth.

| nodes | a check's p50, ms | as a multiple of its bare route's, in each stretch | a node's cores |
| --- | --- | --- | --- |
| as they choose | 10.2 | 1.10, 1.05, 1.07 | 0.44 |
| all paced | 13.6 | 1.33 to 1.36 | 0.29 |
| one loop each, never paced | 11.0 | 0.96, 0.95, 1.00 | 0.40 |
| never crowded | 9.7 | 0.98, 0.92, 0.92 | 0.46 |

A check can beat its bare route, probably because a primary may turn to its other secondary and the echo can't.

## Pushing it

Runs last 10 to 40 s. An answer with `may_miss_concurrent` counts as infinitely slow in the quantiles. *Stolen* is the mean of the nodes.

| traffic | p50; p99, ms | bare and direct | flagged | unanswered | stolen | what happened |
| --- | --- | --- | --- | --- | --- | --- |
| a quarter of the load | 11.3; 156 | 4.6; 83 | 0.00% | 0 | 13% | The wait doesn't come from the load. |
| the full load | 14.1; 172 | 5.4; 95 | 0.57% | 0.001% | 15% | |
| twice | 15.9; 688 | 6.6; 281 | 1.5% | 0.001% | 14% | |
| three times | 18.4; 193 | 8.5; 88 | 1.6% | 0 | 13% | A node used 0.7 of a core. |
| **five times** | 80; ∞ | 17; lost | 43% | 3.1% | 14% | **It breaks, at the load machines first.** Their tunnels dropped packets, and two of them gave up 305,000 events, nearly all on one. A node used 0.8 of a core. |
| eight times | ∞ | 29; lost | 57% | 8.1% | 14% | Three load machines gave up 269,000 events. |
| the full load, 25 s later | 13.1; ∞ | 4.9; 49 | **15%** | 0 | 13% | The flags fell by a third in 10 s. `status` said that every shard serves. |
| a bot of 20,000 checks a second | 12.5; 119 | 5.1; 70 | 0.35% | 0 | 13% | The bot's own checks were answered too, but for 50. |
| a sale, half as high again | 13.3; 94 | 5.3; 61 | 0 | 0 | 12% | The merchant's node had 21,600 reads a second, on 0.8 of a core. |
| **a timeout of 10 ms** | ∞ | 5.2; 61 | 0.6% | **60%** | 13% | 23% were good, as with 2 s. A tenth of the failures said `hot_key`, without a bot; most were the hottest merchant's. |
| that, with the bot | ∞ | 5.0; 102 | 2.7% | 56% | 13% | 98% of the bot's checks were refused. |
| that, with the sale | ∞ | 5.1; 97 | 8.2% | 54% | 11% | 349,000 checks failed as `hot_key`. |

At 10 ms we also killed, froze and slowed a node, and lost a zone. The 60% that failed anyway hid their cost, except in the zone's first second, in which 2% of checks were good.
A load machine that was ready too late sat out its run: four with the bot at 2 s, and one each with the bot at 10 ms, after the overload, and in the test of pacing.

## What to change

The machines mostly waited, so the gains are in how they coordinate.

1. **Take a hop out of the check.** The bare routes put that at 3.5 of 14 ms. To get within twice the direct round trip, a check must also avoid the robbed secondary.
2. **Move primaries off a machine that stalls in pieces.** The rule needs seven late round trips in a row, which it saw only once half of the time was stolen.
3. **Don't wait out the lease for a dead primary.** A kill takes 25 times its limit.
4. **Keep flags narrow.** With no fault, a node that stalls refuses some writes, and then flags its shard's answers for 2 s: up to 4,500 checks each time, though no event failed.
   And after the overload, in which only a few senders gave events up, answers were flagged for all callers. We didn't trace which rule set those flags.
5. **Let a returning node lead each shard once that copy has caught up.** One that we traced had replayed and received everything after 6 s. For 6 s more, one or two of its twelve copies were behind at each look, and it led nothing.
6. **Don't pace a node because its time is stolen.** That is a tenth of the median.

## Method

The machines are virtual, on AMD's family 26 (Zen 5), and share their hosts with other work. Load machines have six cores, and the judge eight. Packets pass through tunnels in user space, with an MTU of 60,000 bytes, and zones add no delay.
Such machines differ by up to a factor of two, and from day to day: [an earlier run](fleet-on-separate-machines.md) had a bare p50 of 2.2 ms. So compare each figure only with the bare packets beside it.

    go build -pgo=auto ./cmd/lately && go build ./experiments/echo && lately certs certs
    lately node --name n$I --zone z$((I % 3)) --listen :7400 --certs certs/node --data data    # on each node
    lately init --addr $ALL_NODES --schema examples/tallowmere.yaml

    # On each of 32 load machines, with the token and the CA in the environment:
    COMMON="--addr $SOME_NODES --size full --nodes 96 --worker $I/32 --ledger ledger --count-system-calls=false"
    lately bench load $COMMON --seed $TIME --start-at $TIME --history 20
    lately bench drive $COMMON --seed $TIME --start-at $TIME --clients 960 --consumers 32 --checks-per-s 60000 \
        --warmup 5s --ramp 3s --duration 40s --out result-$I
    ./echo -rate 100 -route a -for 1h $ECHO_ON_EACH_NODE    # and 30 a second each with -route ab and aba

The other runs add `--check-timeout 10ms`, `--scenario bot`, or `--peak-factor 1.5 --peak-is-sale`. Faults are `kill -9` and `kill -STOP`, with `--scenario failover`. The killed node returned after 10 s and the zone after 15 s; its callers lived on.
Each machine read `/proc/stat`, its threads' `schedstat` and the node's `/metrics` once a second, and asked `/readyz` ten times a second while the node wasn't ready.

The judge was looser than usual. A first run missed its start, so the ledger took that run's 55 s of events as maybe saved. That raised the upper bounds of all windows which reached back to it, and left the lower bounds as they were.
One check in the steady run, and one each in three others, was incomplete for a reason that we didn't trace.

## The second run

We wrote these questions down before borrowing the machines again. None of the changes since `0f202fb8` had run in a fleet, or on machines whose hosts stall them for tens of milliseconds.

1. How long does a check take now, beside bare packets and beside `0f202fb8` on the same machines?
2. Do quick elections and the new rule for slow nodes stay calm with no fault, what do they cost, and do primaries now leave the robbed machines?
3. What do a kill, a freeze, a lost zone and its return cost?
4. What happens at a timeout of 10 ms, and at five times the load? Do flags outlast that load?

**A typical check now takes 1.4 times a direct round trip, and there was no storm of elections.** But a node that stalls flags its shards' answers, and the flags of an overload outlast it. None of 6.3 million judged answers was wrong, and no node crashed.

These were worse machines: Zen 4 (family 25, model 17), with 21% of the nodes' time stolen where the first run had 15%. A direct round took 9.7 ms, and not 5.4. So the two tables can be compared only through their bare packets.

### The second table

Commit `30ecda7a` with its profile-guided build, and the same load and [method](#method). A throwaway change to the benchmark counted each flagged check by its cause, node and shard, and a thread on each machine noted when it overslept.

**The history is one event an account.** We began with 20, and stopped after 435 s, when the most robbed loader had sent under half of its share. The first two rows are from that cluster, and the others from a new one. The steady run lasted 90 s.

| phase | half | 90% | last | the limit, and how we counted it | compute | kernel | network | disk | stolen | idle, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: from `init` until a node is ready | 0.82 s | 0.93 s | 1.28 s | 0.1 s, as above | 1 | 2 | 9 | 0 | 16 | 72: as above | There is no tail to speak of. |
| history: a loader's share of 1.2 billion events | 299 s | over 435 s | stopped | 150 s: the CPU time that the machines used, over all their cores | 9 | 6 | 18 | 1 | 21 | 45: as above | Slower machines. The five that we stopped had 27 to 64% stolen, and the median loader 14%. |
| **a typical check: 13.6 ms;** by load machine | 11.8 ms | 39 ms | 320 ms | **9.7 ms** for the slowest of four bare round trips; **17.0 ms** if a second node sends each reply | 7 | 5 | 20 | 0 | 21 | 45: for packets. A read spends 0.09 ms in its node. | Slower machines. Callers with under 10% stolen had 10.0 ms, and those with over 30% had 32. |
| **the slowest 1% of checks: 590 ms;** by load machine | 250 ms | 287 ms | 1,376 ms | **361 ms** direct; **429 ms** by a second node | | | | | | the same run | The tunnels of the last two callers dropped packets, and 33 and 66% of their time was stolen. Without them it is 270 ms, beside a direct 131. |
| a typical acknowledgement of a batch: 98 ms; by consumer | 92 ms | 129 ms | 573 ms | 26 ms: to a second node and back, and an fsync of 2.1 ms | | | | | | for gathering and rounds, by design. A write spends 19 ms in its node. | as for checks |
| the slowest 1% of those: 1,343 ms; by consumer | 934 ms | 1,147 ms | 2,294 ms | 460 ms: that route's p99, and the fsync's of up to 32 ms | | | | | | the same run | Probably the writes that stalling nodes refused, and that were sent again. |
| a kill: each load machine's longest check in that second | 324 ms | 371 ms | 570 ms | 225 to 408 ms: the median machine's longest in each of the four seconds before | 8 | 6 | 21 | 0 | 20 | 46: for packets | The kill doesn't show in the waits. About 50 answers were flagged, and none failed. |
| a freeze: the same | 453 ms | 488 ms | 693 ms | 214 to 498 ms, likewise | 7 | 5 | 20 | 0 | 22 | 45: for packets | Nor does the freeze. No answer of that second was flagged, and none failed. |
| a lost zone: the same | 1,795 ms | 1,840 ms | 1,966 ms | 135 to 286 ms, likewise, in three seconds | 10 | 6 | 22 | 0 | 17 | 44: for packets. All 131 elections fell within that second. | [One slower machine](#what-stands-in-the-way-now), for which all waited. 4,600 answers were flagged, and 6 failed. |
| recovery: from that zone's restart until a node is ready | 9.7 s | 11.2 s | 11.9 s | 2.7 s, which the quickest took | 11 | 7 | 16 | 1 | 22 | 44: probably still for all copies to be caught up at one instant | Waiting for others. All had replayed after 6 s, and two of the last five had 1% stolen or less. About 100 answers were flagged in those 15 s. |

The host stole 17% of the median node's time in the steady run, 43% at the 90th percentile, and 67% of the worst. The load machines were alike. No machine is left out of this table.
A node took 800 µs of CPU for a check and its events. A check's own event was acknowledged in 606 ms, and 1,147 ms at p99. Plain reads counted it after 46 and 319 ms.

### Three builds on the same machines

Each is one run, on a new cluster with one event of history, and they ran in the order `30ecda7a`, `0f202fb8`, `d5a0ffe1`. The last has [narrower flags](floods-over-channels.md) for a moment's refusals.

| build | seconds | stolen | a check: p50; p99, ms | bare and direct | bare, by a second node | good | bare and direct, within 8 ms | flagged | elections; handovers a minute | a node's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0f202fb8` | 40 | 22% | 31.7; 352 | 11.8; 211 | 26.6; 271, there and back | 3% | 33% | 1.6% | 0; 54 | 0.46 |
| `30ecda7a` | 90 | 21% | 13.6; 590 | 9.7; 361 | 17.0; 429 | 24% | 42% | 2.5% | 13; 278 | 0.50 |
| `d5a0ffe1` | 60 | 21% | 14.3; 319 | 9.9; 214 | 16.6; 247 | 18% | 41% | 0.6% | 14; 321 | 0.49 |

The median fell from 2.7 times the direct round to 1.4 and 1.5. The p99 is 1.5 to 1.7 times the direct round's in all three, so it has hardly gained. These runs can't say what each change gave by itself.

### Elections and slow nodes, with no fault

Each minute, the 96 machines overslept by more than 10 ms 5,900 times, by 20 ms 930 times, and by 50 ms 50 times. That caused **13 elections and 278 handovers a minute** in the steady run, and up to 27 and 336 in the other runs without a fault.
No second of the steady run had more than 6 elections. Together they flagged at most 0.03% of checks, which is the share with `may_miss_concurrent`, and 0.001% were unanswered.

| stolen in those 90 s | nodes | their primaries, on average | share of the time that they counted as slow |
| --- | --- | --- | --- |
| under 10% | 29 | 5.4 | 1% |
| 10 to 20% | 26 | 4.7 | 7% |
| 20 to 30% | 15 | 3.8 | 24% |
| 30 to 40% | 11 | 2.6 | 51% |
| over 40% | 15 | 1.4 | 68% |

So primaries now leave the robbed machines, and that is probably why a check beats the bare packets of its own route. After 53 of 155 stretches of 10 s with over 40% stolen, the node still led shards, where it had after 282 of 318.
Between 16 and 28 nodes were slow at a time. The node that we stopped for a third of the time lost its primaries, but only after 8 s.

### Pushing it again

As above, an answer with `may_miss_concurrent` counts as infinitely slow, and so does an incomplete one.

| traffic | build | p50; p99, ms | bare and direct | flagged | unanswered | stolen | what happened |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a timeout of 10 ms, for 30 s | `30ecda7a` | ∞ | 11.7; 474 | 8.9% | 65% | 20% | 17% were good, and 35% of the bare rounds came within 8 ms. 121,000 checks failed as `hot_key`, without a bot. |
| that, for 20 s | `d5a0ffe1` | ∞ | 10.6; 267 | 4.4% | 70% | 22% | 12% were good, beside 37%. 19,000 failed as `hot_key`. |
| five times the load, for 15 s | `30ecda7a` | ∞ | 26; lost | 56% | 14% | 18% | A tenth of the bare rounds were lost. A node used 1.05 cores. Senders gave up 960,000 events, two thirds of them on six machines. |
| the same | `d5a0ffe1` | ∞ | 27; lost | 57% | 13% | 19% | They gave up 834,000. |
| the full load, from 25 to 75 s later | `30ecda7a` | 36; ∞ | 10.8; 186 | **42%** | 0 | 21% | Checks with `may_miss_concurrent` fell from 25,000 a second to 1,500. Those with `event_unsaved` rose from 5,500 to 12,000. |
| a third of that load, from 25 to 55 s later | `d5a0ffe1` | ∞ | 7.9; 769 | **53%** | 0 | 19% | The same two causes, of which the first fell by 60%. |

A load machine that was ready too late sat out its run: one in the first overload, two after it, and 21 after the second, with the judge among them. The overload's last acknowledgements came after 37 s, so they were probably still sending its events.
A run of 12 s under `perf` is in no table, since `perf` disturbed six machines. It had 7% flagged and 0.4% unanswered.

### What stands in the way now

1. **The network.** Only 42% of direct rounds came within 8 ms, and the machines computed for 7% of the time. The median is within twice its limit, and so is the p99. These machines can show nothing about 99.9% within 8 ms.
2. **A stalling primary flags whole shards.** In the steady run, 132,000 of the 133,000 flagged checks had `refusing_writes`, and five nodes gave 93% of all flags. No event failed. The narrower flags of `d5a0ffe1` left 20,000 in 60 s, most of them on one machine with two thirds stolen.
   One of the five had only 6% stolen, but bare packets showed it stalling every 2 s, which is just how long a refusal shows.
3. **The most robbed nodes still lead for a third of the time or more.** One got its shards back after its probation, and then led for over 50 s with 68% stolen. A node of this fleet shares shards with just four others. Three must find it slow, each against its other three peers, of which some are robbed too. That is our best guess.
   We first suspected the rule that excuses a node after it has taken a slow node's shards. But a robbed primary was found slow within 10 s as often after such a takeover as without one: 34 of 105 times, and 9 of 28. [The third run](#why-robbed-nodes-kept-leading) shows that the first suspicion was right.
4. **After a zone is lost, a shard can't go round its last secondary.** The two primaries whose writes then waited longest, 200 and 310 ms on average, shared shards with a node that had 68% stolen. Clients turned to that node too. Its packets rose from 1,600 to 17,000 a second, and bare ones took up to 580 ms.
   So the longest check was 1.8 s, where the first run had 0.8 with a lease to wait for. We have no trace of single checks, and `0f202fb8` didn't lose a zone on these machines.
5. **Flags outlast an overload, for two reasons.** `may_miss_concurrent` had nearly ended after 75 s, probably with the senders' backlog. `event_unsaved` is true and stays: events were given up, and a few big merchants' windows lack them. Three shards gave 40% of those flags, and a fifth of all checks had one. `status` now says that some answers may lack events.
6. **A returning zone takes four times as long as its quickest node,** as before.
7. **A node can collect more than twice its share.** One that thawed while its four peers were all slow took 12 primaries in one second, where [the bound](slow-nodes.md#bounds-on-what-one-node-collects) is 8. We didn't trace how.

## The third run

We wrote these questions down before borrowing machines. [Fifteen nodes](fifteen-robbed-machines.md) answered the first two, and 96 the last.

1. Is real stolen time told from load, so that a check's p99 is below that of the slowest of four bare round trips from the same callers?
2. Since `5242fe46`, loops are bound to cores, chores give way to checks, Confirms ride on Forwards, bulk work is paced by late answers, and collections are rarer. All were measured on one machine. Do they help or hurt where hosts steal time, also through a kill and a lost zone?
3. Where does the time go now at full size?

**A typical check took 12.8 ms, which is 1.5 times a direct round trip, and the p99 was 2.3 times that round's.** So 8 ms is missed, as is the aim of a p99 below the bare one. Only 25% of checks were good, and 46% of bare rounds came within 8 ms.
[No node refused a write for its backlog](a-stall-is-no-overload.md), and 0.017% of checks were flagged. None of 2.0 million judged answers was wrong, no event failed, and no node crashed.

### The third table

Commit `42859be9` with its profile-guided build, the same load and [method](#method), and the second run's throwaway count of flags. The machines were Zen 4 again. **The history is one event an account.** The steady run lasted 90 s.
The judge follows a sample of the entities, so it saw 2.0 million of about 130 million answers.

| phase | half | 90% | last | the limit, and how we counted it | compute | kernel | network | disk | stolen | idle, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: from `init` until a node is ready | 2.3 s | 2.4 s | 6.7 s | 0.1 s, as above | 1 | 2 | 7 | 0 | 9 | 80: probably for their primaries, which readiness now includes | Slower machines. The last eight had 31 to 55% stolen, and seven of them counted as slow. |
| history: a loader's share of 60 million events | 14 s | 19 s | 21 s | 7 s: the CPU time that the machines used, over all their cores. The nodes' own is 3 s. | 9 | 6 | 20 | 1 | 17 | 47: as above | Slower machines. The last two had 42 and 45% stolen, and the median one 14%. |
| **a typical check: 12.8 ms;** by load machine | 12.0 ms | 16.9 ms | 23 ms | **8.7 ms** for the slowest of four bare round trips; **14.6 ms** if a second node sends each reply | 7 | 5 | 21 | 0 | 19 | 48: for packets. A read spends 0.07 ms in its node. | Slower machines. Callers with under 10% stolen had 9.5 ms, and those with over 30% had 16.4. |
| **the slowest 1% of checks: 225 ms;** by load machine | 221 ms | 238 ms | 262 ms | **97 ms** direct; **130 ms** by a second node | | | | | | the same run | All callers waited alike, most likely for [one robbed primary](#why-robbed-nodes-kept-leading). |
| a typical acknowledgement of a batch: 96 ms; by consumer | 94 ms | 102 ms | 111 ms | 21 ms: to a second node and back, and an fsync of 1.8 ms | | | | | | for gathering and rounds, by design. A write spends 18 ms in its node. | There is no tail to speak of. |
| the slowest 1% of those: 590 ms; by consumer | 590 ms | 639 ms | 639 ms | 210 ms: that route's p99, and the fsync's of up to 32 ms | | | | | | the same run | As for checks. A batch waits for its slowest shard. |
| a kill: each load machine's longest check in that second | 140 ms | 170 ms | 230 ms | 90 to 159 ms: the median machine's longest in each of the four seconds before | 7 | 5 | 21 | 0 | 17 | 51: for packets | **This was no failover:** the victim counted as slow, and led nothing. No check was flagged, or failed. |
| a lost zone: the same | 309 ms | 341 ms | 403 ms | 70 to 82 ms, likewise, in three seconds | 8 | 6 | 23 | 0 | 14 | 49: for packets. All 119 elections fell within that second. | Waiting for others, since all callers waited alike. 2,400 checks were flagged, and none failed. |
| recovery: from that zone's restart until a node is ready | 10.1 s | 13.2 s | 16.8 s | 2.9 s, which the quickest took | 10 | 7 | 18 | 1 | 19 | 46: for its last copies to catch up, and then for its primaries | All had replayed after 5 s. The last five had 16 to 54% stolen. About 120 checks were flagged in those 15 s. |

The host stole 17% of the median node's time in the steady run, 38% at the 90th percentile, and 61% of the worst. The callers lost 22% on average. No machine is left out of this table, and none sat out a run.
A node took 727 µs of CPU for a check and its events. One check of the steady run went unanswered, in the warm-up. There were 6 elections and 400 handovers a minute.
On fifteen machines, [a killed primary](fifteen-robbed-machines.md#two-builds-in-turn) flagged about 35 checks.

With a timeout of 10 ms, for 20 s with 20% stolen, 63% of checks failed and 17% were good, while 39% of the bare rounds came within 8 ms. Still 6,500 failed as `hot_key` without a bot, where the second run had 19,000.
Another 3.3% had `may_miss_concurrent`, much of it on a few shards. Those flags ended three seconds after one caller, with 63% stolen, had last dropped packets. So they were probably for the keys of its late events.

### Why robbed nodes kept leading

In the steady run, the nine nodes with over 40% stolen led 2.3 shards on average. Over all three runs, we listed each stretch of at least 8 s in which a node answered reads with over 45% stolen, and didn't count as slow. There were 21, of 437 s in all.
The stretches in which the node came to lead more than its own four shards had 359 of those seconds. The two longest give the cause away:

| node | stolen | it takes a fifth shard at | it counts as slow at |
| --- | --- | --- | --- |
| 41 | 68% | 3 s | 66 s |
| 2 | 61% | 11 s | 71 s |

A node that becomes late just after it has taken a slow node's shards [blames their load](bugs/a-hot-shard-moves-healthy-primaries.md), for at most a minute. With 400 handovers a minute, a takeover is seldom long ago. And a node that stays robbed stays late, so its excuse runs for the whole minute.
Node 41 was last in 40% of the bare rounds that took over 100 ms, and it answered 4,000 reads a second meanwhile.

| seconds of the steady run | stolen | a check: p50; p99, ms | bare and direct | a check over the direct round |
| --- | --- | --- | --- | --- |
| 0 to 60, with both excused | 21% | 14.6; 270 | 9.8; 111 | 1.49; 2.42 |
| 70 to 90 | 16% | 10.2; 80 | 6.9; 57 | 1.49; 1.41 |

Node 41 led again in the later part, but was robbed less. So this suggests what a fix would gain, and doesn't measure it.

**Two wrong guesses.** After the second run we blamed the small number of peers that judge a node. Our count of takeovers had looked only at the first 10 s, in which chance decides, and not at how long the worst stretches last.
And [fifteen machines](fifteen-robbed-machines.md#would-a-keener-judge-help) had just told us that a better judge gains nothing. They had half as much stolen, and no node as bad as these in that run.

### What stands in the way after that

1. **The network.** The machines computed for 7% of the time, and a typical check already beats the bare packets of its own route. These machines can show nothing about 99.9% within 8 ms.
2. **The excuse,** which keeps the p99 above twice its limit. Shards that fill a link don't stop the process, so a later change denies the excuse to a node whose own steps come late while it has CPU to spare.
   In the simulator, an heir that stutters is then slow within 3 s, which it wasn't before. [The fourth run](#the-fourth-run) tried it on separate machines.
3. **A returning zone** takes three to six times as long as its quickest node.
4. **Batches** miss their bound of 100 ms at the p99, as the bare packets of their route do.
5. One busy shard had `may_miss_concurrent` in 2,100 checks within about a second, with no fault or election. Its primary had 58% stolen. We didn't trace why.

## The fourth run

We wrote these questions down before borrowing machines. One machine can't answer them: it can't hold the fleet, and its stalls are ours and not a host's. Fifteen machines [had no node as robbed](#why-robbed-nodes-kept-leading) as the worst of 96.

1. A node whose own steps come late now has no excuse. Do robbed nodes still lead, and how far is a check's p99 from that of the slowest of four bare round trips?
2. What does a kill cost at this size? The third run's victim led nothing.

**Robbed nodes no longer keep leading, and a check's p99 is now about that of a direct round:** 1.16, 1.02 and 1.66 times it in three stretches, where the third run had 2.3. The aim was to be below it, and that is missed, as is 8 ms.
A killed primary flagged 160 checks and failed none. None of 3.5 million judged answers was wrong, no event failed, and no node crashed.

These were better machines: Zen 5, with 13% of the nodes' time stolen and not 19%. No earlier build ran on them, so compare the runs only through their bare packets, and through [equally robbed nodes](#do-robbed-nodes-still-lead).

### The fourth table

Commit `58aef5b7` with its profile-guided build, and the same load and [method](#method). Only the load's program had the throwaway count of flags. **The history is one event an account.** The judge saw 3.5 million of over 200 million answers.
The steady load ran three times for 60 s, on one cluster, each time with new clients and a new seed.

| stretch | stolen: nodes; callers | a check: p50; p99, ms | bare and direct | bare, by a second node | good | bare and direct, within 8 ms | flagged; unanswered, of 3.6 million | elections; handovers | a node's CPU for a check, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 13%; 18% | 7.3; 72 | 5.2; 62 | 8.5; 80 | 57% | 70% | 520; 0 | 43; 602 | 666 |
| second | 14%; 18% | 7.6; 51 | 5.5; 50 | 8.7; 65 | 55% | 69% | 75; 0 | 57; 420 | 656 |
| third | 11%; 15% | 6.4; 113 | 4.4; 68 | 7.2; 96 | 66% | 76% | 69; 7 | 26; 287 | 644 |

In the third, one load machine lost about 70% of its time for the last 25 s, and its tunnel dropped 6,450 packets. All seven unanswered checks were its own. Without it the p99 is 51 ms, beside a direct 46.
Each load machine can also be set beside its own bare rounds. The median one's p99 was then 1.00, 0.84 and 0.97 times the bare one, and 17, 25 and 20 of the 32 were below it.

The rows of checks and batches below pool the three stretches.

| phase | half | 90% | last | the limit, and how we counted it | compute | kernel | network | disk | stolen | idle, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: from `init` until a node is ready | 1.8 s | 1.9 s | 7.2 s | 0.1 s, as above | 1 | 2 | 7 | 0 | 9 | 80: as in the third run | Slower machines. The last three had 39 to 65% stolen. |
| history: a loader's share of 60 million events | 9.7 s | 12 s | 22 s | 6 s: the CPU time that the machines used, over all their cores. The nodes' own is 3 s. | 11 | 8 | 23 | 1 | 13 | 45: as above | Slower machines. The last three had 59, 39 and 30% stolen, and the median one 6%. |
| **a typical check: 7.0 ms;** by load machine | 6.7 ms | 9.5 ms | 13.6 ms | **5.0 ms** for the slowest of four bare round trips; **8.1 ms** if a second node sends each reply | 6 | 5 | 21 | 0 | 13 | 56: for packets. A read spends 0.05 ms in its node. | Slower machines. Callers with under 10% stolen had 6.1 ms, and those with over 30% had 10.2. |
| **the slowest 1% of checks: 70 ms;** by load machine | 42 ms | 96 ms | 688 ms | **58 ms** direct; **77 ms** by a second node | | | | | | the same runs | The callers' own machines: the last four had 29 to 38% stolen. Those with under 10% had 36 ms, beside a direct 40. |
| a typical acknowledgement of a batch: 80 ms; by consumer | 78 ms | 82 ms | 86 ms | 12 ms: to a second node and back, and an fsync of 1.1 ms | | | | | | for gathering and rounds, by design. A write spends 14 ms in its node. | There is no tail to speak of. |
| the slowest 1% of those: 176 ms; by consumer | 148 ms | 188 ms | 1,114 ms | 107 ms: that route's p99, and the fsync's of up to 16 ms | | | | | | the same runs | As for checks. |
| a kill of a node that led 8 shards: each load machine's longest check in that second | 168 ms | 208 ms | 1,907 ms | 73 to 282 ms: the median machine's longest in each of the four seconds before | 6 | 5 | 20 | 0 | 12 | 57: for packets | The kill doesn't show in the waits. One load machine was losing bare packets too, before it and after. 160 checks were flagged, and none failed. |
| a lost zone: the same | 851 ms | 918 ms | 968 ms | 57 to 97 ms, likewise, in three seconds | 8 | 6 | 22 | 0 | 15 | 50: for packets. All 146 elections fell within that second. | Waiting for others, probably for [one robbed heir](#what-stands-in-the-way-at-the-end). 1,230 checks were flagged, and none failed. |
| recovery: from that zone's restart until a node is ready | 4.0 s | 12.5 s | 18.7 s | 2.6 s, which the quickest took | 10 | 7 | 20 | 0 | 12 | 50: for its last copies, and then for its primaries | The last had 50% stolen. The five before it had under 5%, and we didn't trace what they waited for. 115 checks were flagged meanwhile. |

The host stole 12% of the median node's time in the steady runs, 25% at the 90th percentile, and 38% of the worst. No machine is left out of these tables, and none sat out a run.
We killed three nodes in turn, each for 8 s, so that one would surely lead. The other two counted as slow and led nothing, and no check of those two seconds was flagged. So the row has one kill.
While the zone was gone, a typical check took 11.3 ms beside a direct 5.3, and 31% were good. A check's own event was counted by plain reads after 40 ms, and after 74 to 84 at the p99, which misses the bound of 50.

With a timeout of 10 ms, for 20 s with 14% stolen, 23% of checks failed, and 23% of the bare rounds took longer than that too. 56% were good, while 69% of the bare rounds came within 8 ms. About 1,200 failed as `hot_key` without a bot, where the third run had 6,500.
Another 3.8% had `may_miss_concurrent`. Those flags jumped from about 30 a second to 10,000 just when one caller, with 65% stolen, dropped packets. The third run saw the same.

### Do robbed nodes still lead?

Hardly. This table takes the seconds of the steady load in which a node had lost over 45% of the surrounding five, so both runs are judged on equally robbed nodes.

| | the third run | the fourth |
| --- | --- | --- |
| such seconds | 1,031 | 794 |
| the node counted as slow | 57% | 97% |
| it led any shard | 48% | 16% |
| shards that it led on average, of its usual four | 2.0 | 0.5 |
| over the whole run: stretches of 8 s or more in which it answered reads and didn't count as slow | 21, the longest over a minute | none; the longest had 6 s |

The slowest checks also changed their cause. In the third run all callers waited alike, with p99s of 221 to 262 ms from the median to the last. Now a caller's p99 follows its own machine.

**What it costs.** Between 14 and 38 of the 96 nodes counted as slow at a time, and their number grew from stretch to stretch, as probations doubled. In the third stretch, 38% of the slow nodes' seconds had under 10% stolen.
Healthy nodes then lead up to about twice their share, which is probably why a slow node still led in 15% of its seconds. We didn't run long enough to see where that number settles.
There were also 26 to 57 elections a minute, where the third run had 6 on worse machines. We didn't trace why. They flagged at most 0.015% of checks.

### What stands in the way at the end

1. **The network.** A direct round's p99 was 58 ms, and the machines computed for 6% of the time. A check beats the bare packets of its own route, at the median in every stretch and at the p99 in two of three. These machines can show nothing about 8 ms.
2. **After a zone is lost, a robbed node must lead.** About 800 checks took over 400 ms, and their waits were spread evenly up to 0.9 s, as if two or three shards had served nobody for that long. The third run's longest took 0.4 s.
   One slow node with 52% stolen took three primaries then, and the packets that it received rose from 1,700 to 25,000 a second, nearly twice any other node's. [The second run](#what-stands-in-the-way-now) saw the same. We have no trace of single checks.
3. **One caller that stalls flags other callers' checks** at a timeout of 10 ms, probably for the hot keys of its late events.
4. **A returning zone's median node** is now ready in 4 s and not 10, but its last tenth still take over 12.
5. **Batches** miss their bound of 100 ms at the p99. The bare packets of their route take 91 ms.

## The fifth run

We wrote these questions down before borrowing machines. One machine can't answer them: the changes since the fourth run were measured on three to six busy nodes, and a node of the fleet has a thirtieth of their checks, from five times as many clients.

1. What do a check's CPU, its packets and its wait beside bare packets come to now at full size, and what do they in `1bcdac62` on the same machines?
2. Do the new rules for Forwards, for datagrams that the kernel segments, for handovers and for returning nodes behave with 96 nodes, also through a kill and a lost zone?

A sale then broke the fleet. Before borrowing 15 nodes, we added a third question: does `1bcdac62` take the same sale any better?

**The work on speed gains nothing in a fleet: a check takes 849 µs of the nodes' CPU in both builds, and about 26 packets.** A typical check took 1.6 times a direct round, and the p99 1.1, 1.3 and 3.2 times it. So 8 ms is still missed.
Handovers and elections stayed calm, and no kill failed a check. **But [a sale](#a-sale-fills-one-nodes-socket) flagged 29% of all checks, and failed 7.5%.** None of 4.3 million judged answers was wrong, no event failed, and no node crashed.

The machines were Zen 3 (family 25, model 1): slower than the fourth run's, but with 5% of the nodes' time stolen and not 13%.

### The fifth table

Commit `ef196c21` with its profile-guided build, and the same load and [method](#method), with no throwaway change. **The history is one event an account.** The judge saw about one answer in sixty.
The two builds ran in the order below, each with its own clients, for 60 s on a new cluster with a new seed. Packets are those that the nodes' machines sent and received, less the bare ones.

| build | stolen: nodes; callers | a check: p50; p99, ms | bare and direct | bare, by a second node | good | bare and direct, within 8 ms | flagged; unanswered, of 3.6 million | elections; handovers | a node's CPU for a check, µs | its packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ef196c21` | 6%; 7% | 6.4; 152 | 4.0; 48 | 6.3; 56 | 70% | 82% | 12,491; 189 | 28; 403 | 852 | 25.2 |
| `1bcdac62` | 5%; 6% | 6.0; 44 | 3.8; 35 | 5.8; 41 | 76% | 87% | 38; 0 | 4; 325 | 852 | 25.7 |
| `ef196c21` | 5%; 7% | 6.1; 34 | 3.8; 26 | 5.8; 32 | 76% | 89% | 97; 0 | 11; 441 | 850 | 25.4 |
| `1bcdac62` | 4%; 7% | 5.9; 36 | 3.8; 29 | 5.7; 35 | 78% | 87% | 44; 0 | 1; 323 | 846 | 26.0 |
| `ef196c21` | 3%; 4% | 5.3; 26 | 3.2; 23 | 4.9; 29 | 85% | 91% | 7; 0 | 0; 254 | 846 | 25.8 |
| `1bcdac62` | 5%; 6% | 5.6; 35 | 3.8; 37 | 6.1; 46 | 81% | 83% | 93; 0 | 8; 251 | 851 | 25.6 |

In the first row, the judge's machine lost 38% of its time, and its tunnel dropped 1,370 packets. It sends 2.4 times as many checks as another caller. It had 99% of the flags, and all 189 failures, which said `hot_key` without a bot. Without it the p99 is 30 ms, beside a direct 29.
A typical check took 1.59 to 1.63 times the direct round in the new build, and 1.49 to 1.60 in the old. So the new one is no quicker, and may be a little slower.

The rows of checks and batches below pool the new build's three runs. The start and the history are of the second, and the faults followed the first.

| phase | half | 90% | last | the limit, and how we counted it | compute | kernel | network | disk | stolen | idle, and for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: from `init` until a node is ready | 1.7 s | 1.7 s | 5.9 s | 0.1 s, as above | 2 | 3 | 7 | 0 | 2 | 86: as in the third run | Slower machines. The last two had 47 and 27% stolen, and all others were ready after 1.8 s. |
| history: a loader's share of 60 million events | 11 s | 13 s | 22 s | 8 s: the CPU time that the machines used, over all their cores. The nodes' own is 3 s. | 15 | 9 | 31 | 3 | 4 | 38: as above | A slower machine. The last had 38% stolen, and the median one 2%. |
| **a typical check: 5.9 ms;** by load machine | 5.8 ms | 6.4 ms | 10.2 ms | **3.7 ms** for the slowest of four bare round trips; **5.6 ms** if a second node sends each reply | 8 | 6 | 27 | 1 | 5 | 53: for packets. A read spends 0.06 ms in its node. | A slower machine with more work: the judge's, with 19% stolen. |
| **the slowest 1% of checks: 61 ms;** by load machine | 22 ms | 51 ms | ∞ | **32 ms** direct; **39 ms** by a second node | | | | | | the same runs | Over 1% of the judge's checks were flagged. Without it the p99 is 28 ms, beside a direct 26. The next three callers had 10 to 14% stolen. |
| a typical acknowledgement of a batch: 80 ms; by consumer | 80 ms | 82 ms | 82 ms | 10 ms: to a second node and back, and an fsync of 2.8 ms | | | | | | for gathering and rounds, by design. A write spends 17 ms in its node. | There is no tail to speak of. |
| the slowest 1% of those: 115 ms; by consumer | 109 ms | 134 ms | 287 ms | 64 ms: that route's p99, and the fsync's of up to 16 ms | | | | | | the same runs | Probably as for checks. |
| a kill of a node that led 6 shards: each load machine's longest check in that second | 82 ms | 103 ms | 324 ms | 42 to 51 ms: the median machine's longest in each of the four seconds before | 8 | 6 | 27 | 1 | 5 | 54: for packets | Seconds without a fault had a last as late. 613 checks were flagged, and none failed. |
| a lost zone: the same | 217 ms | 249 ms | 280 ms | 15 to 28 ms, likewise | 10 | 7 | 28 | 1 | 5 | 50: for packets. All 143 elections fell within that second. | Waiting for others, since all callers waited alike. 1,430 checks were flagged, and none failed. |
| recovery: from that zone's restart until a node is ready | 6.4 s | 12.7 s | 16.1 s | 2.5 s, which the quickest took | 13 | 10 | 25 | 2 | 4 | 45: for [the logs of its last copies](#the-new-rules-with-96-nodes) | Waiting for others. The last five had 2 to 8% stolen, and nothing to replay. 34 checks were flagged meanwhile. |

The host stole 3% of the median node's time in the steady runs, 9% at the 90th percentile, and 21% of the worst. No machine is left out of these tables, and none sat out a run.
We killed three nodes in turn. One led four shards, and its kill flagged 54 checks. The third led nothing. While the zone was gone, a typical check took 8.2 ms beside a direct 3.9.
A check's own event was counted by plain reads after 45 ms, and after 64 to 262 at the p99, which misses the bound of 50. The judge's machine times that.

With a timeout of 10 ms, for 20 s with 3% stolen, 5.2% of checks failed, and 4.7% of the bare rounds took longer than that too. 73 checks were flagged, and none failed as `hot_key`.

### The new rules with 96 nodes

| rule | what we saw |
| --- | --- |
| [Fuller Forwards](fuller-forwards.md) | A node gathers batches only above 10,000 a second, and a node here has 2,500 reads on average, and the busiest about 9,000. Frames took 6.8 datagrams a check in both builds. Datagrams to clients fell from 6.2 to 5.9. |
| [Segmented datagrams](cheaper-turns.md) | They hardly apply, since a frame seldom has a second piece. The nodes counted 12.7 datagrams a check, and the kernel 12.6 sends. These tunnels are no test of a network card. |
| Handovers | No second without a fault had over 6 elections. Up to 22 nodes counted as slow at a time, and a node with over 45% stolen led nothing, in all 186 such seconds. The new build had a fifth more handovers, and 39 elections against 13, but 28 of those were in one run. |
| [Returns, shard by shard](returns-shard-by-shard.md) | Three seconds after the zone's restart, 26 of its 32 nodes led 92 shards. With `1bcdac62`, 16 led 64. **But the nodes were ready later:** half after 6.4 s against 3.7, and all after 16 against 14. Each build lost one zone. |

**What the last nodes to return waited for.** The last five led all their own shards within 6 s. Then a few other copies waited on each, and caught up one at a time, while the node used 0.6 of a core.
A primary sends one shard's old log at a time, and slows that to a twentieth of a core while its answers take over 4 ms. That is probably the cause. We didn't record the senders' pace.

### A sale fills one node's socket

For 20 s, one merchant had 30,000 more checks a second, with a timeout of 2 s. **Only 42% of all checks were good. 515,000 had `may_miss_concurrent`, and 135,000 failed, nearly all as `hot_key`.** Together that is a little more than the sale's own 600,000.
Batches took up to 8 s at a second's p99. The failures ended with the sale, and the flags fell to 7 a second within 5 s. [The first run](#pushing-it) had no flag in a sale, on quicker machines.

- The merchant's primary received about 33,000 packets a second, and its socket dropped 5,000 to 19,000 a second for want of room. The node used 1.3 cores and the tunnel 1.8, and a fifth of the machine was idle.
- The shard's nodes counted as slow, with 2 to 3% stolen. So the shard moved to another node and back, and the flood went with it.
- That primary led four shards before the sale, and six for most of it. So [the rule that moves a sale's neighbours](a-sale-a-bot-and-a-surge.md#moving-a-sales-neighbours) didn't relieve it.

**It is not new.** Fifteen nodes of the same kind had a node's usual load, all 960 clients, and the same 30,000 checks more for 14 s. The sale is then three quarters of all checks. Each row is a new cluster with a new merchant, in this order.

| build | stolen | trusted, at any wait | flagged | failed | a batch's p99, s | datagrams that the nodes' sockets dropped | handovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1bcdac62` | 7% | 22% | 40% | 38% | 5.8 | 86,000 | 118 |
| `ef196c21` | 9% | 23% | 35% | 42% | 7.7 | 108,000 | 221 |
| `1bcdac62` | 9% | 24% | 55% | 21% | 5.0 | 102,000 | 192 |
| `ef196c21` | 4% | 25% | 42% | 33% | 3.7 | 123,000 | 139 |

In both builds, about as many checks were trusted as were not the sale's. No judged answer was wrong. In the second row one event failed as `too_late`, probably a late one that the backlog made later still.
We didn't trace why a node with idle cores drops datagrams, or try a smaller sale.

### What stands in the way after the fifth

1. **The network.** The machines computed for 8% of the time, and their tunnels worked for 27%. A typical check takes 1.05 times the bare packets of its own route, and 88% of direct rounds came within 8 ms. These machines can show nothing about 99.9%.
2. **A fleet's node pays for waking, and for single packets.** In a run of its own, `perf` on six nodes gave the kernel 49% of the node's time, and half of that was where threads are woken and switched. The engine had 14%, Go's runtime 7% and ciphers 3%.
   The savings on a few busy nodes come from fuller turns and frames, and a node with 625 checks a second has little to fill them with.
3. **One node can't take a whole fleet's sale** on these machines, and no more nodes help one key.
4. **A returning zone's last node** takes six times as long as its quickest.
5. **Batches** miss their bound of 100 ms at the p99, by 4 to 25 ms. A typical batch already takes 80 ms.
