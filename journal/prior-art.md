# Prior art: what Lately takes from where

**Decision.** The core of the protocol is Raft's, with leases that rest on support between pairs of nodes. A node that can't
prove that its disk is current recovers from its peers before it counts, as in Viewstamped Replication. The proof is the disk
mark, which is Lately's own.
A shard's lease is now [revocable](electing-at-once.md), since a majority confirms each answer.

## The sources

Lately is a log, checkpoints of its effect, and epochs that fence old primaries. None of that is new, and most ways
to get it wrong have been published. This entry was written before the replication code ran. The last column says how
much of each source was read; no code was copied or run.

| source | what Lately takes | what it leaves | read |
| --- | --- | --- | --- |
| [etcd's Raft library](https://github.com/etcd-io/raft) | The core: epochs, one vote each, the log comparison, majority commit. A state machine without I/O, so that it can be simulated. The primary writes while it sends. Membership one copy at a time, and node IDs that are never reused | Its assumption that a restarted member has the disk it left with. A log and a tick for each group | the README |
| [Viewstamped Replication Revisited](https://blog.acolyer.org/2015/03/06/viewstamped-replication-revisited/) | The idea that a replica can have forgotten everything, and recovers from its peers before it takes part | Running without a disk: a power cut on all machines must lose nothing | the abstract, and the openings of two summaries |
| [Recovering Shared Objects Without Stable Storage](https://drops.dagstuhl.de/entities/document/10.4230/LIPIcs.DISC.2017.36) | The warning that a quorum is worthless if a member lost its state between answering and being counted. Incarnation numbers play the part of its crash vectors: what was heard from a node is dropped when a higher one appears | The general construction; Lately needs it for votes and acknowledgements only | the abstract |
| [Kafka KIP-101](https://kafka-options-explorer.conduktor.io/kip/101) and [a later fix](https://www.mail-archive.com/devnull@infra.apache.org/msg39307.html) | Cut a log where epochs differ, never at a commit position, which lags. Test back-to-back elections, and epochs without writes | The cache of epoch starts: every entry carries its epoch | a summary, and the fix's description |
| [Kafka KIP-966](https://cwiki.apache.org/confluence/display/KAFKA/KIP-966%3A+Eligible+Leader+Replicas) | "Last replica standing": one copy that lost its tail is elected and truncates the good ones. So a copy that may have lost data counts for nothing, and a shard would sooner wait | Acknowledging before fsync; a controller that decides who is eligible | the motivation |
| [Oxia](https://github.com/streamnative/oxia/blob/main/docs/replication-coordinator.md) | Stop replication in the old epoch first, and only then compare logs. Messages of other epochs change nothing | The coordinator. Failover would depend on one more service being up | the opening of its protocol notes |
| [TigerBeetle](https://github.com/tigerbeetle/tigerbeetle/blob/main/docs/internals/vsr.md) | A damaged entry is not an absent one, as it may have been acknowledged: the log must tell a torn tail from damage. A copy whose log no longer meets the primary's takes a checkpoint. A primary that can't commit must stop its heartbeats | Repair of single entries and blocks. Shards are small, so a damaged copy is replaced whole | most of `vsr.md` |
| [CockroachDB's leader leases](https://emptysqua.re/blog/review-scalable-leader-leases-for-multi-consensus-groups-in-cockroachdb/) | Leases that rest on support between pairs of nodes, so that their cost doesn't grow with the number of groups, and on followers' promises not to elect anyone else | A leaseholder apart from the leader, and a central liveness record, which was a single point of failure there | the opening of a review of the paper, and a summary |

## What none of them settles

Raft and TigerBeetle trust a disk whose checksums are right; Viewstamped Replication trusts none. A disk restored from
last night's snapshot has right checksums, and has forgotten votes and acknowledgements. Treating every restart as
amnesia is safe, but then a second failure during any restart stops the shard.

Lately's answer is the **mark**: the log's ID and synced length, kept in memory that outlives the process but not the
boot. A restarted process whose log reaches its mark is trusted at once, as in Raft. Any other recovers as in
Viewstamped Replication. When all copies are in doubt, as after a power cut, an election needs every voter.

Reads answered by the two secondaries during a failover, and the guard against wrong clocks, have no model in these
sources either. These three parts therefore get the most attention from the model and the simulator.
