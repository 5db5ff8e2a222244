# Where the time goes at full size

**Result.** On 96 machines at `0f202fb8`, a check waited for hops between machines, and hardly for any work. Since that run, [the secondary passes the answer on](passed-answers.md),
[a node that stalls in pieces loses its primaries](slow-nodes.md), and [an election waits for no lease](electing-at-once.md).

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

## The second run's questions

We wrote these down before borrowing the machines again. None of the changes since `0f202fb8` has run in a fleet, or on machines whose hosts stall them for tens of milliseconds.

1. How long does a check take now, beside bare packets and beside `0f202fb8` on the same machines?
2. Do quick elections and the new rule for slow nodes stay calm with no fault, what do they cost, and do primaries now leave the robbed machines?
3. What do a kill, a freeze, a lost zone and its return cost?
4. What happens at a timeout of 10 ms, and at five times the load? Do flags outlast that load?
