# A control plane whose cost doesn't grow with the fleet, and that can't lose data

**Decision.** The catalog is one more replicated group, and no read, write or failover needs it. Its map spreads from peer to
peer by the version in heartbeats, and nodes report to it only when something has changed. Only a process that `lately init`
reserved may trust an empty disk.

## The problem

The catalog must not be in the data path, a node's connections must not grow with the fleet, and no step of starting or
joining may let an empty disk pass for a full one. The alternatives below were reasoned about and not built, unless a figure is given.

## Starting a cluster

Only a founder may trust an empty disk. If "start with this map" were a plain message, sending it again to a wiped node would
make a trusted, empty voter, and with one lagging copy it could outvote saved writes. So each waiting process draws a nonce, and
`init` draws the cluster's ID only after it has collected them all.

That alone leaves a race. The first node to get the map dials the others, and a node that a peer finds first enters as a suspect. Two such
nodes in one shard look like two lost disks, and wait for an operator. So `init` has a round in between, which reserves each
process for the ID and uses up its nonce. After that it doesn't matter who brings the map, and `init` may die half way.

## Spreading the map

| option | why not |
| --- | --- |
| every node watches the catalog | 1,000 connections at its primary, and no news while it is down |
| a tree of relays | needs repair when a relay dies |
| a gossip library | a second membership, with its own port, keys and failure detector |
| **the version rides on heartbeats; fetch the changes from whoever is ahead** | chosen: no traffic and no connection at rest |

A slow poll of a random node covers those that hear no heartbeats. A test that moves a whole cluster to new addresses showed
that to be too little: two nodes found each other, became ready, stopped asking, and left the third alone. A node that
has moved now keeps asking for a while.

A node saves a map before it acts on it. Otherwise it could take on a copy, vote, crash, and drop the copy under the older map.
It skips the write when only other nodes' shards changed.

Idle, each of 96 nodes on one machine (AMD EPYC virtual machine, four cores, no TLS, 15 s of scheduler time) used a median of 1.9% of a core, and had
46 open files. The server's own timers woke it 12 times a second to find nothing. Polling quickly only
while one of the node's shards is moving brought that to 1.4%, on a machine whose other load varied; most of the rest is heartbeats.

## Deciding that a node is dead

Reports from every node to the catalog would grow with the fleet, and probes from the catalog would see only its own links. A node's
8 peers already listen to it, so they report, and only when it is silent. Most of its living peers must agree, so one broken link
condemns nobody.

If over a fifth of the nodes are silent, nothing is replaced: copying a zone would give the survivors half as much data again, just when
they have taken over its primaries. Two details followed from thinking through the end of such an outage. The last nodes to return
have long been silent, and would be replaced the moment that they are few, so the grace period starts again. And a new primary
of the catalog waits for a full round of reports before it counts.

## Recovering the catalog

Every node holds the whole map, so a recovered catalog takes the newest that any node has, and not what its surviving copy
happens to hold. A lost node may have seen a later version still. The recovered map's version leaps by a million, and whoever is
behind the leap gets a whole map and no changes, so two histories are never merged.

## One certificate name

Certificates for each host would make joining need the authority's key, and `init` on 1,000 machines need 1,000 files. All nodes
can read and change everything anyway, so they share one name. The price is that a stolen key can't be revoked alone, and the authority
has to be replaced; that works without downtime, and is tested.

Tokens are random, and their hashes travel in the map. Signed tokens would need the same path for revocations, and a signing key on the nodes.

## Status

The first `lately status` reported shards without a primary during a rebalance. Nodes answer at different moments, so a handover can fall
between two answers. It now asks the nodes of such a shard a second time. `lately recover` doesn't depend on timing at all: it offers to act only
where the copies that answer could never elect a primary by themselves, and it looks again before it does.

## What an idle node costs

We expected gossip to grow with the fleet, and added counters to find it. It shrinks: from 12 to 150 idle nodes the median node's
calls fell from 0.33 to 0.15 a second, since the survey has a fixed rate and each node holds fewer copies to report.

A profile of 24 of 150 idle nodes put nearly all their 1% of a core in heartbeats: a third in system calls, and much of the rest in
the scheduler waking for each frame. Only the catalog's primary stood out, at 2.3 to 2.6%. It made four TLS handshakes a second to
survey nodes that had nothing to say. It now waits a second after an idle node, and the busiest of 48 or 150 takes 1.7%.

Sending every node's heartbeats at one moment of the wall clock would let a node take them all in one wake-up. We only reasoned about
it: nodes that share a machine would then all wake together, in front of reads.
