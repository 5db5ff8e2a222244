# The journal

Each page records one design decision. It begins with the decision as it stands today, and then gives the problem, the options
that were tried with their numbers, and the wrong guesses. Read the page for a part before you redesign that part.

Below its first paragraph a page is history: its figures, file names and constants are those of its time. The
[manual](../docs/README.md) describes the product as it is, and has the current figures. To begin, read
[prior art](prior-art.md), [the shape of the replication code](protocol-shape.md) and [the engine's layout](engine-layout.md).

## Replication and failures

| page | the question that it settles |
| --- | --- |
| [Prior art](prior-art.md) | What does Lately take from Raft, Viewstamped Replication, Kafka and others? |
| [The shape of the replication code](protocol-shape.md) | Why a state machine of our own, with one lock and one log for a node? |
| [A failover under load](a-failover-under-load.md) | Why did a frozen node take the others down under a tight timeout, and why is a kill slow? |
| [Reads through a failover](reads-through-a-failover.md) | How are checks answered while a primary is silent, and when it returns? |
| [Hedged reads](hedged-reads.md) | How can a second copy give a fresh answer when the primary is slow, and when is it asked? |
| [Slow nodes](slow-nodes.md) | How does a node that is slow but alive lose its primaries, and get them back? |
| [Reads through a handover](reads-through-a-handover.md) | How does a primary move without a gap in reads? |
| [A clean stop without a mark](a-clean-stop-without-a-mark.md) | How can a node reboot while one of its peers is down? |
| [A machine that never returns](a-machine-that-never-returns.md) | How do shards go on after a power cut that destroyed one machine? |
| [The long tail](long-tail.md) | What happens when a node dies with gigabytes of log to replay? |

## Running a cluster

| page | the question that it settles |
| --- | --- |
| [The control plane](control-plane.md) | How does a cluster start, spread its map and decide that a node is dead? |
| [Placement](placement.md) | Where do copies and primaries go? |
| [Status during change](status-during-change.md) | When is a node ready, and a shard healthy, while things move? |
| [Silent producers](silent-producers.md) | How does an alert notice that one stream or event type has stopped? |
| [Upgrading](upgrading.md) | How do two releases share a cluster without ever applying an entry differently? |
| [Schema changes](schema-change.md) | What may a schema change, and when has a change happened? |
| [Backup and restore](backup-and-restore.md) | What is in a backup, and how does it get into a new cluster? |
| [What a restore undoes](what-a-restore-undoes.md) | What becomes of the imports, repairs and erasures that followed the backup? |

## The engine and its files

| page | the question that it settles |
| --- | --- |
| [The engine's layout](engine-layout.md) | How is an entity stored, from a few bytes to millions of members? |
| [The engine's speed](engine-speed.md) | Where does the time of an update go? |
| [Fewer cache misses](engine-misses.md) | What did the engine's third round of tuning gain, change by change, and why did it stop short? |
| [The engine's packages](engine-packages.md) | Which parts of the engine can stand alone, and why can't the others? |
| [Where a node's bytes are](where-the-bytes-are.md) | What would make an account smaller, and what does a node hold outside its pool? |
| [Where IDs live](where-ids-live.md) | How are event IDs remembered in little memory? |
| [The window edge](window-edge.md) | What happens when millions of items expire together? |
| [Exact numbers](exact-numbers.md) | How do decimals, float sums and statistics come out the same on every copy? |
| [Sequences that were cut off](sequences-that-were-cut-off.md) | How does a sequence know that its limit has dropped something? |
| [Snapshots](snapshots.md) | How is a shard written out while it keeps changing? |
| [The log and writeback](log-and-writeback.md) | How is the log's fsync kept fast beside checkpoints? |

## Writes, reads and load

| page | the question that it settles |
| --- | --- |
| [The flow of work](flow.md) | How long does a write wait, and who refuses it under overload? |
| [Gathering in the client](client-gathering.md) | How long does a client hold a write back? |
| [One kind of request](one-request.md) | Why does every operation carry its time left, and why has the client no sockets? |
| [Event loops](event-loops.md) | Why did loops save CPU and lengthen the tail, and what cured that? |
| [Garbage collections and the tail](collections.md) | Why did a 12 ms collection slow checks for 100 ms, and what allocated? |
| [Threads and gathering](threads-and-gathering.md) | Which goroutine runs a read, and how long does a node gather writes? |
| [Checks that save first](checks-that-save-first.md) | What does it cost to make an event durable before its check is answered? |
| [Checks that save after](save-after.md) | How does a check count its own event, and those that race with it, without waiting for the disk? |
| [Bursts](bursts.md) | How is a burst stopped, and a pending event kept, when writes are refused, primaries change and processes die? |
| [Whose duplicate is it?](whose-duplicate.md) | After a lost reply, does a retry get `saved` or `duplicate`? |
| [The cost of a check](cost-of-a-check.md) | Where does the time of a check go, and why did a peak outlast its cause? |
| [The fleet](fleet.md) | What did separate machines show that one machine didn't? |
| [The fleet with many callers](fleet-with-many-callers.md) | What limits 960 clients on 96 machines, moves of copies, and a thousand machines? |
| [The hot card](hot-card.md) | How is one flooded entity kept from hurting its neighbours? |
| [The list of hot entities](hot-list.md) | How does a node find its busiest entities, and their true rates? |

## Limits and attacks

| page | the question that it settles |
| --- | --- |
| [Memory under attack](memory-under-attack.md) | What does a node refuse first as its memory runs out? |
| [Running out of room](running-out-of-room.md) | How does a node keep working, and recover, on a full disk? |
| [Chosen hashes](chosen-hashes.md) | What stops a client from choosing keys or IDs that collide? |
| [Guarding the port](guarding-the-port.md) | How are web pages and idle connections kept out, and administrative acts logged? |

## History, files and streams

| page | the question that it settles |
| --- | --- |
| [The ledger](history-ledger.md) | How does an old event count once, after its ID is forgotten? |
| [Old job notes](old-job-notes.md) | What can the catalog forget of an import, without letting it count twice? |
| [Importing a file twice](import-counts-once.md) | How did the first release answer that, before the ledger? |
| [The speed of an import](import-speed.md) | What limits an import beside live traffic? |
| [Reading files](reading-files.md) | How are real exports read without guessing? |
| [Streams](streams.md) | How does each event of a Kafka topic count once, at any lag? |
| [Streams that go wrong](streams-that-go-wrong.md) | What does a consumer do about a truncated log, compaction, a wrong clock or a huge backlog? |
| [Repair](repair.md) | How are wrong events taken out of a running cluster? |
| [Erasing mentions](erasing-mentions.md) | How is a key erased where other entities hold it? |
| [Repairing an open bucket](repairing-an-open-bucket.md) | How is today's total corrected while events keep coming, and how is a wrong file noticed? |
| [Replay](replay.md) | How does training data get the values that live checks gave? |

## Clients and interfaces

| page | the question that it settles |
| --- | --- |
| [Named checks](named-checks.md) | Who plans a named check, and when does a change to one take effect? |
| [Explaining an answer](explaining-an-answer.md) | How does one see into a check without slowing the others? |
| [JSON in front of the client](json-front.md) | How is HTTP served, and what does it cost? |
| [The public types](public-types.md) | Why does the Go client declare twins of internal types? |
| [The Python and Java clients](thin-clients.md) | Why do they speak HTTP, and what logic do they keep? |

## Proof and measurement

| page | the question that it settles |
| --- | --- |
| [Modelling the protocol](modelling-the-protocol.md) | How are the rules checked exhaustively, and what did that find? |
| [The simulator](simulation.md) | How is the real code run under seeded faults, and what did that find? |
| [Simulating the client](simulating-the-client.md) | How are the real client and a node's serving run under those faults, and what did that find? |
| [Judging the promises](judging-the-promises.md) | How does `lately verify` find one short answer among millions? |
| [Judging a benchmark](judging-a-benchmark.md) | How are answers checked at full load, from many machines? |
| [Measuring on one machine](one-machine-runs.md) | Which figure is the headline, and which runs are behind the manual's figures? |
| [Valkey as a peer](valkey-as-a-peer.md) | How is the comparison with Valkey kept fair? |
| [The baseline](baseline.md) | Which version are later ones measured against? |
