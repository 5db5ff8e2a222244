# The long tail

**Decision.** A copy that is far behind is sent a checkpoint instead of the log. A restarting node verifies its log, votes at once, and
replays on all cores, now as [bulk work](bulk-work.md) that gives way to checks. Checkpoints keep the tail short enough to bound that replay.

## The problem

A node dies with 3 GB of log since its last checkpoint. That is about 70 million updates, and it is three problems.

**The primary dies, and the secondaries are current.** They have applied all along, so the size of the tail doesn't enter
into it. Writes resume after one lease time and an election.

**One secondary is 3 GB behind**, and nothing commits until it has caught up.

**The node restarts**, and must apply it all.

[Scenarios](earlier-figures.md#scenarios) has later figures.

## The lagging secondary

It can't win an election, since its log is behind, and it can't answer, since it isn't fresh. What remained was time. On a
quiet machine the first version took no write for over 20 s.

These runs had a tail of 815 MB, on a busy machine, once each:
`lately bench --scenario long-tail-lagging --tail-mb 800 --fill-checks-per-s 25000 --checks-per-s 3000`.

| how the secondary catches up | writes resume | failed checks |
| --- | --- | --- |
| the primary sends its log | 6.1 s | 10,335 |
| a fresh checkpoint, decided at the next heartbeat | 5.0 s | 7,609 |
| a fresh checkpoint, decided before any entry is sent | 4.3 s | 2,170 |

Entries are small and 384 shards share one log, so sending the tail is one read for every few hundred bytes, and the
secondary must then apply them all. A checkpoint is under half the size, and loads without being applied. So a follower that
lacks more than half its shard's size gets state instead, and the primary writes a fresh checkpoint for it if need be,
unpaced if commits are waiting.

The middle row was our mistake. In the 100 ms before the decision, each shard had already queued its window of 1 MiB,
which was nearly half of the tail.

Checks on the shards that lost their primary fail during this wait. There is no majority that knows the answer. [An annex](an-annex-for-new-entries.md) has since ended the wait.

## The restart

Opening the log only verifies it and notes where each entry is. The node votes and acknowledges from then on, and the
entries are read again, shard by shard, by the same appliers that run live entries. So there is no second replay path to
keep right, and the cluster doesn't wait for the replay.

We aimed at 5 s on 8 cores and missed by a factor of three. A profile of replaying 962 MB (35 s of CPU, on a busy machine):

| where | share |
| --- | --- |
| the engine applying updates | 76% |
| of that, the allocator, which all appliers share | 12% |
| of that, the kernel clearing fresh pages | 8% |
| reading entries back, one system call each | 12% |

We had expected the reads to matter, and planned to map the segments. That could gain an eighth at most, so we didn't
build it. 5 s needs an update in about 550 ns with every core busy, and here it takes about 1,100
([engine speed](engine-speed.md)).

A second round, with one node on 6 cores and 3.0 GB of log, once each:

| | ready after | CPU |
| --- | --- | --- |
| the faster engine, and several appliers that can wait for fresh pages at once | 13.9 s | 57 s |
| turns in proportion to each shard's backlog; a cache of freed blocks that stays with its applier | 12.0 s | 54 s |

With equal turns the busiest shards had run alone for the last 3 s. Of the rest, 1.6 s is opening the log on one core,
and the engine takes about 560 ns an update with every core busy. So 8 cores would still need about 9 s. On three nodes, they took 9.5.

A third round began with a profile of 2.4 GB: the engine took 74% of 38 s of CPU, with no function above 4%, reading entries back
14%, and the sweeper 5%, because a replaying node writes no log and so looked idle. With the engine faster, mapping the segments had become
worth building. The runs below restart one node, with 192 shards and 2.97 GB of log in the page cache, on 8 cores of a machine whose other cores
were busy. They time `/readyz` from the process's start, three times each.

| | ready after | of that, opening the log | CPU |
| --- | --- | --- | --- |
| before | 8.4 to 10.3 s | 1.2 to 1.6 s | 47 to 57 s |
| segments mapped and verified side by side; no eager sweeping during a replay | 6.9 to 9.0 s | 0.7 to 0.8 s | 41 to 48 s |
| and turns of up to 2 MiB while the node leads no shard | 6.1 to 6.7 s | 0.7 s | 40 to 43 s |

The mapped log counts as resident memory until the node is ready, though the kernel can drop it. Turns of 8 MiB, tried on a far busier machine, saved
little more CPU and took 450 MiB more memory. 5 s is still missed: 40 s of CPU can't take less on 8 cores. What is left to gain is in the engine, where
sizing each shard's index of IDs once, from its backlog, would save about 5%.

A fourth round began with the roofline. 5 s on 8 cores are 40 s of CPU, less what idles. The replay of 3.0 GB took 42 to 51 s, depending on the machine's other work,
and kept 7 to 7.7 cores busy once the log was open. So even perfect scheduling would need over 5 s.

| where | share of CPU |
| --- | --- |
| the engine parsing, finding and updating | 72% |
| the kernel clearing 2 GB of fresh pages | 7% |
| rebuilding the indexes of IDs as they grow | 5% |
| copying entries out of the mapped log | 5% |
| opening the log, stepping the host, and the rest | 11% |

Opening had verified all segments on every core, and then indexed them on one. It now indexes 16 segments while it verifies the next 16, and takes 0.41 to 0.48 s instead of
0.54 to 0.66. That is all that I changed, and **5 s is still missed.** The next three rows could give about a tenth at best, by calculation. The pages and the indexes grow that much only because
the benchmark starts from an empty node, whose IDs never expire, so a cure for them would hardly help a real restart. The rest needs a fifth off each update.

A fifth round used a Zen 5 virtual machine of 8 cores, with one node alone. The second release wrote 3.0 GB of log at 40,000 checks a second, which is 75 million updates.
Each build then restarted on it three times: the release first, and the other two in turn.

| | ready after | CPU |
| --- | --- | --- |
| the second release | 8.7; 9.0; 8.0 s | 51 to 56 s |
| after the fourth round | 7.1; 7.3; 6.2 s | 40 to 47 s |
| with [roomier indexes of IDs and larger inline tables](engine-misses.md#a-fourth-round) | 6.3; 6.4; 6.2 s | 40 to 41 s |

On another such machine, with a log of its own, the last build took 5.6 or 5.7 s in four runs of six, and 6.3 and 9.6 in the others. **5 s is still missed,** and applying is still four fifths of the CPU.
I also gave long turns to a node whose primaries are all still replaying. That gained nothing: a copy doesn't stand for election until it has replayed.

A sixth round aimed at 4 s, and changed nothing. One node replayed 0.82 GB on three cores of a busy Zen 5, in 2.8 to 3.8 s and 7.5 to 10.4 s of CPU. For 3 GB on 8 cores that is 3.8 to 5.3 s, if it scaled perfectly, and we didn't run that.
The kernel took 0.2 to 1.8 s of it, for the same fresh pages. Writing objects took 28% of a profile, reading entries back 8%, parsing 8%, the IDs 6% and the claims of resent batches 4%.
Prefetching the next entry in the mapped log took reading back to 5%. Neither that nor skipping the claims as well showed in the time, in four runs each, so we kept neither. **4 s is not met.**

What bounds a restart in practice is the tail's default: half the size of the state, and at most 2 GiB. Copies take turns at
checkpoints, so on average half of the tail is left to apply. The price is that checkpoints write up to twice the log's
bytes.

## The return was worse than the outage

In the first measurements a node that *came back* under load made the cluster unavailable for 37 to 65 s. See
[reads through a failover](reads-through-a-failover.md).
