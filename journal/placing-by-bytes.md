# Placing copies by bytes

**Decision.** [The search](placement.md) weighs each copy by its size and each node by its memory budget, and adds a steep cost for a node that is over three quarters full, in memory or on disk.
A dead node's copies are rebuilt only if all of them fit. `lately moves pause` stops all moves.

## The problem

The search counted copies. Memory was only a gate for arriving ones, and nothing ever left a full node. A shard goes by the fullest of its nodes, so one full node stops most of the cluster.
These runs had six real nodes in three zones, which were filled with made-up accounts and then sent 200,000 payments of new cards. Each is one run.

| | before | now |
| --- | --- | --- |
| Three nodes have 256 MiB, and three 2 GiB. | Each has 96 copies. New cards are refused with the cluster 19% full. | They have 21 and 171 copies. All are saved, and the nodes end 76 to 80% full. |
| All have 256 MiB and are just over half full. One dies. | Its zone's other node is filled to 85%. After 5% more data, 171 of 192 shards refuse new cards. | The rebuild waits, and the status names the node to add. All are saved, and the nodes end 69% full. |

## Options

None of the rejected ones was built. The reasons are arithmetic.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is evened out? | The sum of load² / capacity, which is least where loads follow budgets | Shares that are equal by a rule: the search already has a cost, and this is one changed line of it. |
| Is that enough? | No. Crowding has a term of its own. | A plan is kept only if it gains half a node's load. Two nodes with 96 copies each may then differ by 32, so one would refuse writes while its zone was three quarters full. |
| How far may a rebuild go? | All of a dead node's copies within 80%, or none | Stopping at 70% leaves the survivor with more copies than its peers, so it grows faster. In the run above it would have refused writes with the others at 69%. And shards with three copies are little comfort while every check needs the rest. |
| May a rebuild use another zone's room? | Only if the dead node's own zone has no node left, as before | Two copies in one zone turn that zone's loss into an outage. |
| Does the disk count in the proportion? | Only in the term for crowding | Free space changes with every log segment, and with other programs. Nodes that are surveyed seconds apart would look unequal, and trade copies for ever. |
| Where do budgets come from? | The planner's surveys | In the map they would need new rules, a new command from each node after the switch, and still surveys for the sizes. |

## What keeps it still

- **A new planner knows no budget.** If it took the nodes for equal, each failover of the catalog would undo the placement. So it surveys them all first, 5 ms apart. A node that doesn't answer is taken to be as full as the rest.
- **Sizes in a nearly empty cluster are chance.** One shard may be fifty times another and still be nothing. So each copy's weight includes a tenth of its fair share of the memory.
- **A node that has just given copies away looks fuller than it is,** until its slabs are packed. It would give more. So the memory that holds no copy is spread over all copies of the cluster.
- **Updates that wait for a merge don't count.** A node with objects on disk lets them fill 76% of its budget on purpose.

## What the tests found

A test of the pause let a node die while three joined. One shard then passed through two copies in one zone: when a lost copy was replaced first, the pacer took any arriving node for it. That was so in every release. It now takes one that adds no conflict, if there is one.

An independent tester found that [a waiting rebuild could wait for good](bugs/a-rebuild-waits-although-it-fits.md), that [a pause stopped a recovery](bugs/a-pause-stops-a-recovery.md), and that [an upgrade moved copies](bugs/an-upgrade-moves-copies-by-bytes.md).

The same tester shook a settled fleet of six nodes and 96 shards 15 times, in the planner's test fleet, at each of 55, 70, 76 and 80% full. New planners moved nothing, and neither did shards whose sizes changed by up to 10% at random.
Disks whose sizes changed by up to 8% each way, as if others shared them, moved nothing at 55 and 70%. At 76 and 80% they moved 75 and 107 copies, of 288. Those nodes were really crowded by turns, so that was left.

## What is left

Copies bring work as well as bytes. A node with eight times the memory applies eight times the updates, whatever its cores.
A drain is an operator's order, so it still fills nodes to 85%, and then uses other zones.
