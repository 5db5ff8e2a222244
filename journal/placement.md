# Placing copies: few peers, even load and little copying, together

**Decision.** A new cluster starts from copysets, and each later change is a simulated annealing of one cost: shared zones
and machines, uneven load, too many peers, and copies moved. The search runs beside the catalog's primary, which records only
its next few steps. Primaries are balanced by a weight that changes only when two surveys agree.
The load that it evens out is now [each node's bytes, by its budget](placing-by-bytes.md), and not its number of copies.

## The problem

A placement has to keep a shard's copies in different zones, load nodes evenly, give each node about 8 peers, and change
little when a node comes or goes. The last three conflict. A new node evens the load best by taking a little from every
node in its zone, but that makes all their peers its own.

## Options

With [its patch](../experiments/placement.patch), `go run ./experiments/placement` grows a cluster of 384 shards in three zones from 3 nodes to 96, one node at a time
and by doubling. "Least" is the copies that the new nodes must get for an even share. Figures other than copies made are
at 96 nodes.

| method | growth | copies made (least) | copies a node | peers: mean, most | pairs of nodes that share a shard |
| --- | --- | --- | --- | --- | --- |
| rendezvous hashing in each zone | one by one | 3,511 (3,489) | 5-19 | 19.9, 30 | 21% |
| | doubling | 2,873 (2,880) | 5-19 | 19.9, 30 | 21% |
| fresh copysets at each size | one by one | 95,419 (3,489) | 12-12 | 8.0, 8 | 8% |
| | doubling | 4,636 (2,880) | 12-12 | 8.0, 8 | 8% |
| **search from the present layout** | one by one | 3,993 (3,489) | 12-12 | 8.6, 10 | 9% |
| | doubling | 2,859 (2,880) | 12-12 | 8.7, 10 | 9% |

Hashing moves the least, but with 12 copies a node its fullest node has 58% more than the mean, and memory sizes the fleet.
Copysets (fixed trios of nodes, each node in four) are perfect at rest, and reshuffle everything when the count changes.
So a new cluster starts from copysets, and every change is a search: simulated annealing on one cost, in units of a copy
moved, with terms for shared zones and machines, squared load, and squared excess peers.

I also reasoned about, and didn't build, a greedy rule that splits copysets as nodes join. It needs a case for each of
uneven zones, shared machines, two zones, dead nodes and shrinking. With a cost, each of those is only another input, and the
same tests passed for all of them.

## What mattered in the search

Each row changes one constant, growing one by one, at 600 steps a copy unless it says otherwise.

| variant | copies made | peers: mean, most |
| --- | --- | --- |
| as first written | 3,890 | 8.6, 10 |
| no price on peers | 3,620 | 20.2, 23 |
| ten times the price on peers | 4,216 | 8.1, 9 |
| every peer counts as a whole one, however few shards it shares | 4,311 | 8.1, 9 |
| no warmth: nearly greedy from the start | 3,924 | 8.7, 11 |
| 400 steps a copy (chosen) | 3,993 | 8.6, 10 |
| 200 steps | 4,255 | 8.9, 11 |
| 200 steps, twice as warm | 5,553 | 8.5, 11 |

Going from 20 peers to under 9 costs about 8% more copying. I had guessed that two things would be essential, and neither is.
Counting a thinly used link as part of a peer, to give the search a slope toward emptying it, only trades half a peer for
10% of the copying. And warmth hardly helps; I believe the compound steps (move all that keeps a link alive; swap; push on) do the work,
but didn't take them out to see. Warmth did harm once: a first layout for 1,000 nodes came out with 9 to 14 copies a node, since with
nothing to copy there was nothing to pull the search back, and its result was discarded. Starting that case cold gave 11 to 13.

A search always finds something to polish, so a new primary of the catalog would have set copies moving. A plan is now kept
only if it gains half a node's load.

At 1,000 nodes and 4,000 shards, replacing 10 dead nodes copies 120 for the 120 lost (`TestThousandNodes`).

## Getting there

The search runs beside the catalog's primary, and only its next few steps go through the catalog. So the state machine
needs no floating point, and a new primary just searches again from where things are.

On four cores shared by 96 nodes, growing from 48 stood still for a minute. The search parks every 500 steps to leave the
core to reads, each pause then took a whole turn of the scheduler, and whenever the primary's lease lapsed the search began again.
It now stops pausing after two seconds, and outlives a lapse.

Real processes found a bug that the planner's tests had missed: a catalog recovered onto one node counted its two dead
nodes toward five copies, and then waited for them for ever.

## Primaries

Moving one primary at a time from a fuller to an emptier node gets stuck on loads like 5, 4, 3 along a chain of peers, so the
balancer looks for whole chains. That leaves at most one between the fullest and the emptiest node, in every test up to 1,000 nodes.
Balancing by measured load and by count would undo each other. So there is one weight, a whole number of median shards, kept
in the map, and changed only when the load has doubled or fallen by 40%. A hot shard stays where it is, since a handover would
disturb it most, and its neighbours leave. These thresholds were reasoned, not tuned.

The first version compared each shard's latest rate with the median of all. But nodes are asked in turn, so when traffic starts, the
first to be asked look many times hotter than the rest, and when it stops the last do. A test of just that moved primaries at once.
A weight is now taken against the median of its own moment, and counts only when two surveys in a row agree.

On three real nodes, with `lately bench --scenario hot-card --checks-per-s 300`, the hot card's node went from 128 primaries to 60 within 16 s,
and back to 128 within 16 s of the traffic's end, with no election and no failed check. With three nodes each still applies
every update, so what moves away is reads and the work of leading.

A fleet still had 4 to 7 handovers in a run with no fault. By the workload's own numbers, the busiest merchant's shard weighs about 3.6 median shards, and the busiest account's 2.5, so their neighbours left nodes that were a quarter busy.
A weight now rises only while its primary's event loops work for over half of the time. We didn't log the weights in such a run. But 96 nodes on separate machines then had no handover at 60,000 checks a second.

An update [counts for a sixteenth of a read](holding-a-bot-back.md#a-bots-events-moved-primaries), since it doesn't move with the primary.

## Successors

Copies stand for election in the order of the map, and only the first place was planned. So on three nodes one survivor inherited all of a dead node's primaries, and led 129 shards against 64.
Clients meanwhile chose their stand-in by the shard's number, so half of their reads moved twice.

The planner now swaps a shard's two secondaries whenever that evens out what the primary's peers would inherit, or else what they would inherit from its whole zone. It needs no plan or state, and a swap moves nothing.
Clients ask the successor first. A survivor inherits at most 32 of 64 shards on 3 nodes, 10 of 32 on 6, and 2 of 4 on 96 (`TestADeadNodesShardsSpreadOverItsPeers`).
By itself this gained little on a throwaway prototype: a kill failed 5,187 checks in place of 4,995, and the return 2,185 in place of 3,142.
