# Returns, shard by shard

**Decision.** A returning node takes each of its shards back as soon as that has caught up, and its catching up has a floor of three tenths of its cores. That backlog no longer makes it [refuse writes](bugs/a-returning-node-refuses-its-busiest-keys.md).
A node that has only stalled gets its shards back after a second, and [an overloaded node takes none from a late one](bugs/a-late-node-gives-its-shards-to-overloaded-peers.md). **Every row with a failover still misses 99.9%.**

## Method

[A throwaway build](../experiments/tracing-returns.patch) logged each bad check, the cause of each flag, each node's CPU time and long turns, and every process's collections. It ran several troubles in a row, each with its own switches, and `perf` sampled the nodes and the load by the same clock.
Six nodes of two cores had 62,500 checks a second and 100 events of history, on an Intel Xeon (family 6, model 207). Absences had half or a third of their length, unless a figure says otherwise.

**Each figure is of one run, and the machine's speed varied.** Other work ran on other cores, and a node used 125 to 155% of a core for the same load. Checks fail steeply from about 175%. Other changes also made a check cheaper during these runs.
So causes and times are surer than counts. The first two runs had the routers at ordinary priority, which `--shorten` brings, and about 0.5% of their checks were late for that alone.

## What the bad checks waited for

These are from before the changes. At this load, a day may have 62 bad checks for each of its seconds, or about 28,000.

| cause | how it showed | bad checks each time | now |
| --- | --- | --- | --- |
| A returning node counted its catching up as an overload. | It refused its busiest keys' events, and flagged their answers for 2 s. | 7,400 in a `kill`; probably the 8,000 flags of an untraced `rolling-restart` | fixed |
| Peers lead in another's place, and send it their logs. | Sending adds 20 points to their CPU, which took them to 180 to 195%. | 20,000 in a `kill` and 65,000 in a `lost-zone` on a slow machine; 1,500 on a fast one | shorter |
| Resent batches made each copy index its [claims](claims.md). | Turns of 8 ms just after a failover, and 8% of a core for 150 ms. | 1,600 in one `new-disk` | fixed |
| A failover | 10 ms without answers, and then 25 ms of a stand-in's flagged ones. | 900 to 1,600 | the same |
| The stalls before a slow machine's verdict | Four or five, in 180 ms. | 2,400 to 4,100 | the same |
| A node collects its garbage. | About 13 ms of marking and 12 of sweeping. A node made 5 to 6 MB a second, and so collected once a minute. | 700 to 1,500 | rarer |
| A load process collects. | About 40 ms of marking and 30 of sweeping, every 30 s in each of three. | 300 to 2,500 | the same |
| A zone's callers start. | Their handshakes make them send late for 50 to 100 ms. | 1,000 to 1,800 | the same |
| The tools of `new-feature` share the callers' cores. | The load sent late while the export and the import's reading ran, and no node was late. | about 40,000 | the same |

`growth` had 189 bad checks in 18 of its 21 s, with 112 handovers. It had 19,800 in the other three, in which every node used a third more CPU and the load sent late. We take that for other work on the machine, but didn't trace it.
`bad-link` had 79 in the second of its verdict. **A planned handover costs a check or two,** so their number says little.

## Each shard as soon as it has caught up

[An earlier page](pacing-by-late-answers.md#not-built) rejected this, because a node's first check subjects its catching up to the pace. But checks fail steeply, so the first few shards that leave a peer gain the most.
A secondary's report of its backlog has a flag that says that it may lead, from rules 8 on. Work that was running when checks arrive now goes on with a whole core, where it fell to its floor.

| | all at once | shard by shard |
| --- | --- | --- |
| `new-disk`: bad checks after the failover, without the load's collections | about 270 | about 240 |
| `kill`: the same, after the return | about 200 | about 3,000, of which 1,900 came at once and weren't traced |
| `kill` with a twentieth stolen, with the floor below: the same, until the node leads all | 5,500 | 1,500 |
| *the peers lead for it for so long after its return, s* | 3.5 | 1 to 4 |
| `lost-zone`: the same, on a fast machine | not run | 1,800, all in the 100 ms in which its callers began |

**So the gain showed only on robbed cores.** On a fast and quiet machine the peers have room either way.

**That objection was right on robbed cores.** With a twentieth of each core stolen, some answer is late in most intervals, so all bulk work stays at its floor. A tenth of each core is about what a busy node's new entries take.
The node's other copies had that floor before this change too.

| `kill`, with a twentieth stolen | the node leads all its shards after, s |
| --- | --- |
| all at once, with no pace until then | 3.5 |
| shard by shard, with a floor of a tenth | 20 |
| **shard by shard, with three tenths** | 4 |

The state grew through that run, and its order was the third row, the first and the second. The fetches of a node's own shards share that floor. The rest keep the floor of transfers, so a new disk is no sooner complete.

## Less garbage

A profile of 35 s had two needless sources. A checkpoint's list of sparse events grew its buffer by steps, and the look for hot shards made a new report each time. They were 46 of about 185 MB that a node makes without a stall. The saving wasn't measured again.
The rest is a long tail, of which the largest parts are pools that grow to a new peak, the log's index, and views.

## Storms of handovers

Nodes of one core were stopped by signals in random pieces, on cores that other work shared. These runs had the old rules.

| trouble | elections | handovers | slow verdicts |
| --- | --- | --- | --- |
| three nodes at 99% of their cores for 25 s, and refusing writes | 0 | 0 | 0 |
| three nodes lose a third to a half of their time for a minute, beside an import | 0 | 0 | 0 |
| the same with more load, and up to three fifths | 0 | 0 | 0 |
| six nodes lose a third for 25 s, in pieces of 6 ms at the median and up to 300 | 94, all in the first 4 s | 66 | 0 |
| the same for 45 s, with shares that drift between a tenth and a half, on full cores | 9 | 9 | 0 |
| three overloaded nodes lose a tenth, on cores that other work crowded unevenly; two runs | 64; 128 | 189; 192 | 2; 0 |

No event failed in the two runs with an import. **Wrong guess: an overload, or an even theft, causes the storms.** It takes an overload together with one node that stalls or is slower, and hundreds of handovers are then two or three such moments.
Each left one node idle for 3 to 7 s beside two overloaded ones, which explains the idle cores of earlier storms. The two new rules shorten or prevent that. Only the simulator has tested them.

The price of the first is that a node which stalls again is sooner in the way. A shard still goes to the same node at most once in 5 s. The price of the second is that a bad link keeps its primaries while all its peers are overloaded.
[The older patch](handovers-in-a-sale.md#the-patches) judged by CPU time, and would have kept them from 75% on.

## With all changes

This is one run of f3d91afe, with whole absences. It has other changes too, which took a node from about 135 to 120% of a core, so it doesn't show these changes' own gain. The first column is one run of a62ed3f7, which had only its two troubles.

| trouble | good at a62ed3f7, % | good, % | lasted, s | bad checks | of those, in the failover's second | from a return until the node leads all, without seconds in which the load collected |
| --- | --- | --- | --- | --- | --- | --- |
| `rolling-restart` | 98.07 | 99.97 | 6 | 125 | | about 20 |
| `new-disk` | 99.50 | 99.25 | 5 | 2,326 | 2,275 | 11 |
| `kill` | | 99.56 | 21 | 5,796 | 1,154 | about 10 |
| `lost-zone` | | 99.88 | 28 | 2,362 | 1,190 | 1,010, of which 950 as its callers began |
| `cut` | | 99.80 | 22 | 2,771 | 1,425 | about 220 |

The load's collections cost the `kill` 4,400. **A return itself is now cheap, and the failover and the collections are what is left.**

## Not built

| option | why not |
| --- | --- |
| The returning node applies its own shards' backlogs strictly first. | It would lead a second or two sooner, but only where its peers have time to spare. Its other copies would starve, and one may have to take over. |
| A sender holds its other logs back until its borrowed shards have gone. | It lengthens the time with two copies whenever a handover waits. |
| A slow verdict after two stalls | By calculation it saves about 1,000 checks a day, and two collections would do as a cause. |
| TCP without BBR's timers | They and what they send take 2.4 to 4.5% of a core, and 9% during a return. [An earlier trial](own-shards-first.md#not-built) showed no clear gain. |
| A node hands its shards over before it collects. | It would cost fewer checks than the collection, but move every primary once a minute with no trouble. |

## What stands in the way

- **The load's own collections alone miss the target at this rate.** Three processes each collect every 30 s, at about 1,300 checks, which is 0.2%. A check makes 3.3 KB of garbage there, where the benchmark allows for 2.
  Two thirds of that, and most of the live heap, are the benchmark's. We left it, since it is the yardstick.
- **Six failovers and a slow machine cost about 10,000 checks,** or a third of the day's allowance. [Two thirds of a failover is patience](electing-at-once.md#what-stands-in-the-way).
- **The nodes' collections** cost about as much as the whole allowance, by calculation.
- **No return was measured late in a day,** when a shard has ten minutes of IDs and a rebuild is many times as long.
