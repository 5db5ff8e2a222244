# A lease between regions

**The problem.** A region learned of its standby's promotion only by reading the archive. A minute after a promotion, one that was cut off still answered 2 of 22 payments, as complete, and acknowledged more. A region that hears nothing can't tell a cut from the loss of the other side. So it must stop by itself, and the question is how rarely.

## Options

| Option | Why not |
| --- | --- |
| A lease from the archive alone | An outage of S3 would stop payments. |
| A lease from the standby alone | So would the standby's maintenance. |
| Flag answers, and go on saving | The events would be acknowledged, and lost. |
| A witness in a third region | A new service to run. An archive in a third region does the same. |
| **A lease that either renews** | Chosen. A promotion must then stop both. |

## The design

`lately standby` announces the standby in the archive. The first region's catalog adds it to the map, and from then on each node needs a lease. A promotion has the standby's catalog refuse renewals, writes a claim beside the announcement, and waits for the lease and a ninth more. Then it reads the archive once more, and opens.

- **A listing renews only if it has the announcement.** "No claim found" is also what a missing mount says.
- **Only the standby's catalog primary grants.** Another of its nodes may be on the first region's side of the cut.
- **A standby is added only once it has answered.** With a firewall between the regions, an outage of the archive alone would otherwise stop the cluster. Such a standby needs the operator's word.
- **A promotion relies on a lease only once it is in force:** most voters of every shard have saved it, and the archived catalog says so. A shard that was cut off from its catalog could otherwise serve with no lease at all.
- **A region gives back a lease that its archive can't renew,** as [after a move](bugs/a-moved-archive-renews-no-lease.md), once the standby has recorded that.
- **A lease names each location through which a node renews it, and a promotion puts its claim in all of them,** since [a copy](bugs/a-promotion-from-a-copy-leaves-two-regions.md) or [a replica](bugs/replicas-of-an-archive-leave-two-regions.md) looks the same. The list never changes, as a promotion may have read it. When the nodes' locations change, the region gives the lease back and takes another.
- **The claim comes after the standby's refusal, and only `lately release` withdraws it.** In the other order, [a failed promotion left one unseen](bugs/a-failed-promotion-leaves-its-claim.md).
- **Peers pass on nine tenths of what they have left.** A zone that loses its routes out of the region would otherwise keep its primaries, and refuse their calls.
- **A lease also ends by the wall clock and by the caller's clock,** since [a machine can be frozen with its own](bugs/a-frozen-node-revives-a-replaced-region.md).
- **A node starts with no lease,** so old disks that are started behind a cut serve nothing.
- **The check is on the paths of reads and writes, and not in elections.** The catalog must keep a primary, or `lately release` couldn't work.
- **A node that sees the claim serves to the end of its lease.** Stopping at once and noting that in the archive would shorten the wait, but the note would have to survive a restart, and one dead node would make a planned move a full lease's outage. As it is, the region serves and archives through most of the wait. Under rules 7 a region [seals itself](a-sealed-switch.md) instead, which needs only a majority of each shard.

## What it costs

A promotion takes 24 seconds longer, unless the operator says that the first region is off. A region that loses its standby and its archive together stops after 20 seconds, until one returns or the operator runs `lately release`. Both follow from the length. At 10 seconds, an alert on a scrape every 15 could come after the stop. At 60, a lost region costs over a minute. `lately standby --lease` sets another.

Each node makes one more listing and one call to the standby each second. A check or a write pays an atomic load and a reading of the wall clock.

## What remains

Both ways around the lease rest on an operator's word. If that is wrong, the replaced nodes stop once they read the archive, and have their last period marked as lost. The same holds for snapshots of all disks from before the standby was added, which know of no lease, and for a copy of the archive that one region reaches under the very name of the original. A write that was admitted just before the lease ended can be acknowledged after it. Its time lies in the promotion's gap.
