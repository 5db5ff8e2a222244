# One archive for restores and standbys

**Decision.** Each node puts the entries that its primaries have applied into one object, twice a second, and a checkpoint of each shard every hour. A command outside the nodes feeds those to a new
cluster's shards through their own logs. A restore stops and opens the cluster, a standby goes on, and a promotion opens a standby.

## The problem

An operator's trial of version 4 had no answer to a lost region. A backup was a full, unencrypted copy, which lost all later events and every token, and took 33 s to restore at 1.6 GiB a node.
Two clusters on one topic were no standby either: the second lacked erasures and the payments that came only by checks, and called its answers complete.

The options below were reasoned about. Only the chosen ones were built.

## Where the entries come from

| option | verdict |
| --- | --- |
| Upload the log's files | They hold three copies, uncommitted entries and ballots, and a file of 16 MiB takes far longer than 2 s to fill. |
| Read committed entries back from the log | It needs no memory. But it is one read for each entry, the list comes from under the host's lock, and a slow archive must either pin the log or race its trimming. |
| A copy of each shard in the other region | No store to pay for, but no way back in time, and the two regions would share one catalog. |
| **Copy each entry as it is applied** | Chosen. An event loop pays one lock and a copy. Without an archive it pays one test of a nil function. |

Secondaries keep their entries too, and peers tell each other every 2 s how far the archive is whole. A new primary so goes on where the old one stopped. The simpler rule, a checkpoint after every failover,
would add bulk work just when a node has died. The entries in memory are bounded, and overflow only makes a gap, which a checkpoint closes.

## No lock in the store

Conditional writes would let a promotion lock the old region out, but a shared directory and some S3 servers lack them, and each segment would need one. Instead no two writers share a name, and each set of nodes has its own folder.
A committed index always has the same entry, so a deposed primary's late segment is only a duplicate. A promotion begins a new folder, and that is also the fence: nodes list the folders each second.
One that finds a later lineage takes the path of a node that a [recovery has given up](never-merge-two-histories.md). It stops, reports the period that it went on for, and bars its directory.

Segments have no sequence numbers. A gap shows in the shard's own indexes, and the shard refuses a run that doesn't join its log. The loss of a very last segment can't be seen, but then the flagged gap starts earlier.

## How a standby applies them

| option | verdict |
| --- | --- |
| Send the archived commands as new ones | They would get new stamps, so the standby would judge lateness, IDs and expiry otherwise. |
| Have each standby node read the archive | A segment has all of its writer's shards, so 96 nodes would each read 96 nodes' segments. Its copies would also need a protocol to agree where they stop. |
| Replay in the command, and send checkpoints | Fine for a restore, but a standby would get its whole state again and again. |
| **Carry the entries, with their stamps, in the standby's own log** | Chosen. Failovers, checkpoints and moves in the standby need no new code, and its digests equal the source's. |

The command keeps no state, and each of its commands names the position that it expects. So `lately promote` needs no word with `lately standby`, and works whether that is running or dead.
The price is that one process carries the whole log.

## The standby's identity

A Go client is bound to a cluster's ID, and follows only lineages that descend from its own. So a standby has the same ID, and its lineage from the start. Drawing that at the promotion instead would have left
the two clusters' nodes alike in every handshake until then. The standby refuses its map to any caller that names another lineage, until it is promoted. If the source's catalog is recovered meanwhile, the standby
no longer descends from it, and is built again.

A client used to ask only its cluster's own nodes for news, which a region that is cut off and serving never has. Now a node with an archive says so with its map, and only then does the client ask its other addresses each second.

At first only `lately vouch` ended the gap, as after a recovery. The old nodes' stops now [do so too](after-a-promotion.md).

## Tokens, jobs and erasures

- A backup leaves tokens out, since it can't know of a later revocation. An archive can, so even a restore to an earlier time takes the newest list. Segments name the newest catalog, so a deleted one is noticed.
- A job counts as done only if it was so before the oldest shard's last entry. Otherwise importing its file again would be skipped.
- Later erasures are read from the log, and repeated by the ordinary eraser. Replaying their commands would miss the keys that the restored shards hold elsewhere. The eraser needs an open cluster,
  so an erased entity can be read, flagged, for as long as the search takes.

## Libraries

`gocloud.dev/blob` has one interface for S3 and directories. We took Amazon's S3 client, whose configuration the consumer uses already, and `renameio`: a follower needs a listing that starts after a name,
and a directory needs its fsyncs. Checkpoints are cut into files of 4 MiB, so every object is one request and one AES-GCM message, and there are no multipart uploads to clean up.

## Backups

At first only `lately backup --archive-key` wrote the archive's files, since the released command takes no key. That left two writers and two manifests to change whenever a checkpoint does.

| a backup without a key | verdict |
| --- | --- |
| Require a key | It breaks every nightly job. |
| Store the objects as they are | It needs a second kind of object, with a checksum of its own. |
| **Seal them with a key of zeros** | Chosen. It hides nothing, shows damage, and takes no code. `manifest.json` stays plain, since scripts wait for it. |

The manual promises that the last release can restore a backup from before the switch, and its reader takes no list of files. So ten lines still write one file a shard until then.
An archive's requests time out after 20 s, which a backup on a slow disk never did. So a keyless backup has no timeout.

## Its cost

Three nodes shared one core, with 192 shards, 2,500 checks a second and SeaweedFS on loopback. Whole runs differed by more than the archive costs: 288 to 332 µs a check without it. So the figures are the share of
20-second CPU profiles that is in the archive's code, Amazon's client and `net/http`. They leave out what it costs other code in cache misses and collections.

| version | share of the nodes' CPU | of which on the event loops |
| --- | --- | --- |
| A loop appends each entry to its shard's tail | 7.8% | 4.8% |
| A loop appends to one inbox, which is sorted into the tails every 50 ms | 6.5% | 0.6% |
| The inbox is sorted only for a segment, or at 1 MiB | 4.1%, 2.8%, 4.9% | 0.7 to 1.0% |

Most entries have one or two updates, so the copy was never the cost. Finding the tail's end missed the cache four times, and sorting every 50 ms only moved those misses, since a shard had about two entries each time.
Amazon's client is 1.4% of the second row, most of which is the same at any load.

With the first version, three pairs of whole runs gave 322, 288 and 332 µs a check without the archive, and 340, 354 and 361 with it. That core was nearly full, and the p99 was over 8 ms in five of the six.
On six cores at 15,000 checks a second, with a directory and beside another benchmark, pairs of 8 s gave 248 and 266, 263 and 274, and 229 and 214 µs. Their p99s were 2.6 and 2.6, 2.7 and 5.8, and 1.8 and 1.8 ms.

With the last version, at 1,500 checks a second on that core of a busy machine, the pairs were 466 and 437, 393 and 489, and 458 and 456 µs. Their p99s were 5.6 and 7.3, 3.7 and 12.8, and 7.3 and 11.3 ms, so the archive raised it each time.
The S3 server shared the callers' core, and we didn't separate its part from the nodes'.

### Whether shipping delays checks

Three nodes shared two cores of a busy machine, with 192 shards and 3,000 or 4,000 checks a second. Profiles and execution traces showed:

| suspect | finding | change |
| --- | --- | --- |
| Encryption on an event loop | None. A loop only copies into the inbox, which was 1.4% of a node's CPU. | |
| The inbox's lock | A quarter of that. It was a `sync.Mutex`, and [a loop that sleeps on a lock](what-a-check-waits-behind.md) leaves its core idle. | It spins first, as the loops' other locks do. We couldn't measure this gain by itself. |
| Garbage | None between checkpoints. While it archived checkpoints and a backlog, it made 48 of a node's 79 MB in 3 s. | Buffers are reused. In `BenchmarkPutCheckpoint`, 8 MiB took 8.8, 11.2 and 11.5 ms and 22 MB of garbage, and now 4.5, 3.2 and 3.0 ms and 0.1 MB. |
| Bursts | Sorting the inbox runs for about 1 ms. Building and sealing a segment of 0.4 MB ran for up to 7.3 ms in a trace of 4 s, waits for the core included. | Up to 2.1 ms in one trace after both changes. Segments are five times as large at the full load. |

Three rounds of 8 s, in turn, at 3,000 checks a second:

| archive | CPU for a check, µs | p99, ms |
| --- | --- | --- |
| none | 377, 359, 403 | 6.0, 4.6, 7.9 |
| a directory | 424, 372, 405 | 10.0, 7.3, 6.3 |
| SeaweedFS, on the callers' core | 339, 278, 363 | 8.7, 5.8, 6.1 |

The archive can't save CPU, so the noise is over 20%, and these runs show neither target. On a SeaweedFS that had just started, the first checkpoints came after 15 s in one run and about 45 s in another, so short runs may time those.

A quiet machine (Zen 3) settled it for a directory. At 15,000 checks a second on six cores, two pairs of 11 s from *before* these changes gave 218.6 and 217.0 µs a check without the archive, and 216.5 and 218.1 with it.
The p99s were 1.34 and 1.38 ms, against 1.41 twice. So shipping the log hardly delays checks on nodes that have their own cores, and our guess that it did was wrong.

Over plain HTTP, Amazon's client hashes each body. We kept that: without it, the server would accept a damaged upload. Over TLS the client skips it already.

[The manual](../docs/archive.md#cost) has the loss and the promotion's time. A sixth run gave no figure for the loss: the machine had twice as many busy threads as cores, and no probe was acknowledged in its last second.

## Wrong guesses

- **A fresh checkpoint first moved the place from which the log was shipped.** It can be ahead of the last segment, so each one left a gap, and a standby would have loaded the shard again. The random test of the shipper found it in 7 of 30 seeds.
- **A gap was first shown only by the entries after it.** A new primary that had dropped its entries wrote a checkpoint and no run, so a standby never looked for it. The same test found that. A gap now gets an empty run.
- **A secondary whose memory was spent took a new chunk for each entry,** and dropped it at the next. That is 16 KiB of garbage an entry during an outage. It was found by reading, and a test now counts the allocations.
- **A test as a user found three more.** With one node's log deleted, a restore to a time skipped a later erasure without a word, though the shard's newest checkpoint showed that the log had gone on. One flipped bit in the newest catalog
  stopped every restore, so each is now written twice. And a restore to just after a schema change went on under the catalog's older schema, which the nodes replaced a second later. Opening the cluster now adopts the shards'.
- **Nodes believed their own record of what they had written.** With the bucket emptied, the age stayed under a second while no restore was possible. The catalog's primary now looks for its newest object every 5 s, and its absence voids that record on all nodes.
- **A new client took the first map that it got.** Beside a region that was cut off, it used that for its first second. `Dial` now asks the other addresses first.
- **A segment first had 20 s to arrive.** A new SeaweedFS held its first writes for that long, and the archive stood still. A first try now has 1 s, and each failure doubles that.
