# The journal

Each page records one design decision. It begins with the decision as it stands today, and then gives the problem, the options
that were tried with their numbers, and the wrong guesses. Read the page for a part before you redesign that part.

Below its first paragraph a page is history: its figures, file names, tests and constants are those of its time. The
[manual](../docs/README.md) describes the product as it is, and has the current figures. To begin, read
[prior art](prior-art.md), [the shape of the replication code](protocol-shape.md) and [the engine's layout](engine-layout.md).

## Replication and failures

| page | the question that it settles |
| --- | --- |
| [Prior art](prior-art.md) | What does Lately take from Raft, Viewstamped Replication, Kafka and others? |
| [The shape of the replication code](protocol-shape.md) | Why a state machine of our own, with one lock and one log for a node? |
| [A failover under load](a-failover-under-load.md) | Why did a frozen node take the others down under a tight timeout, and why is a kill slow? |
| [Reads through a failover](reads-through-a-failover.md) | How are checks answered while a primary is silent, and when it returns? |
| [Who is dead, and who answers then](who-is-dead.md) | How does a check with 10 ms outlive its primary, and the election? |
| [A zone that fails, and returns](a-zone-that-returns.md) | Why did a return cost more than the outage, and when may a client leave its channel? |
| [Hedged reads](hedged-reads.md) | How can a second copy give a fresh answer when the primary is slow, and why is none asked? |
| [Slow nodes](slow-nodes.md) | How does a node that is slow but alive lose its primaries, and get them back? |
| [Reads through a handover](reads-through-a-handover.md) | How does a primary move without a gap in reads? |
| [A clean stop without a mark](a-clean-stop-without-a-mark.md) | How can a node reboot while one of its peers is down? |
| [A machine that never returns](a-machine-that-never-returns.md) | How do shards go on after a power cut that destroyed one machine? |
| [A lost disk beside a reboot](a-lost-disk-beside-a-reboot.md) | Why does a power cut that costs a disk wait for an operator? |
| [Never merge two histories](never-merge-two-histories.md) | What keeps a recovered cluster apart from the nodes that it gave up? |
| [A recovery ranks its sources, and replays none](the-plan-of-a-recovery.md) | How does `recover` rank its sources, and why doesn't it replay the archive? |
| [The long tail](long-tail.md) | What happens when a node dies with gigabytes of log to replay? |
| [Judging a node by its work](judging-a-node-by-its-work.md) | When does a node that answers pings lose its primaries? |
| [Swapping a voter](swapping-a-voter.md) | How does a move survive the loss of a zone? |
| [Electing at once](electing-at-once.md) | How does a successor give trusted answers 30 ms after a failure, with no wait for the lease? |
| [Checks through a handover](checks-through-a-handover.md) | How does a primary move while checks go on, trusted? |
| [An annex for new entries](an-annex-for-new-entries.md) | How do writes resume while a secondary loads its state? |

## Running a cluster

| page | the question that it settles |
| --- | --- |
| [The control plane](control-plane.md) | How does a cluster start, spread its map and decide that a node is dead? |
| [Placement](placement.md) | Where do copies and primaries go? |
| [Status during change](status-during-change.md) | When is a node ready, and a shard healthy, while things move? |
| [Silent producers](silent-producers.md) | How does an alert notice that one stream or event type has stopped? |
| [Upgrading](upgrading.md) | How do two releases share a cluster without ever applying an entry differently? |
| [Working with the last release only](serving-only-the-last-release.md) | How does older data open without code for older programs? |
| [Running under Kubernetes](running-under-kubernetes.md) | Why a StatefulSet with no operator, and what does a node decide itself? |
| [The disk mark in a pod](the-disk-mark-in-a-pod.md) | Where does the mark live without a host path? |
| [Schema changes](schema-change.md) | What may a schema change, and when has a change happened? |
| [A change of the schema that fails no check](overlapping-schemas.md) | How do clients of the previous schema get answers during a change? |
| [Backup and restore](backup-and-restore.md) | What is in a backup, and how does it get into a new cluster? |
| [What a restore undoes](what-a-restore-undoes.md) | What becomes of the imports, repairs and erasures that followed the backup? |
| [One archive](one-archive.md) | How does a cluster survive its region, and how does a standby take over? |
| [After a promotion](after-a-promotion.md) | Who finishes an erasure that only some shards have, and when may the gap end with no operator? |
| [Finding a partial erasure](finding-partial-erasures.md) | How do shards show an erasure that a restore, a promotion or a recovery has cut? |
| [Moving to a mirror](moving-to-a-mirror.md) | How does a stream go on from a copy of its topic, with no repair? |
| [Where an unfinished promotion or restore is recorded](unfinished-takeovers.md) | What is left after an interrupted promotion or restore, and who finishes it? |
| [A lease between regions](a-lease-between-regions.md) | What stops a replaced region that is cut off? |
| [The archive as a witness](the-archive-as-a-witness.md) | Who notices nodes that were given up, or whose volumes went back? |
| [Placing copies by bytes](placing-by-bytes.md) | How are unequal nodes kept equally full, and when does a rebuild wait? |
| [A sealed switch](a-sealed-switch.md) | How does a planned move to a standby lose nothing, and leave no flag? |
| [Doubling the shards](doubling.md) | How does a cluster that has outgrown its shards get more, while it serves? |
| [The default number of shards](default-shards.md) | Why 192, when fewer save CPU? |
| [Returns, shard by shard](returns-shard-by-shard.md) | What do a return's bad checks wait for, and what causes storms of handovers? |

## The engine and its files

| page | the question that it settles |
| --- | --- |
| [The engine's layout](engine-layout.md) | How is an entity stored, from a few bytes to millions of members? |
| [The engine's speed](engine-speed.md) | Where does the time of an update go? |
| [Fewer cache misses](engine-misses.md) | What did the engine's third round of tuning gain, change by change, and why did it stop short? |
| [The engine's packages](engine-packages.md) | Which parts of the engine can stand alone, and why can't the others? |
| [Layers of a shard's state](engine-layers.md) | How is one struct of 400 methods divided, at no cost in speed? |
| [Checkpoints by age](checkpoints-by-age.md) | Must every shard be rewritten twice an hour, in case something was erased? |
| [Deferred updates](deferred-updates.md) | How does every command work on an object on disk, with no second meaning of it? |
| [Objects on disk](objects-on-disk.md) | Could a year of history leave memory, and checks still take under 8 ms? |
| [A check that waits for the disk](reads-from-disk.md) | How does a loop read a page without blocking, and what does a year on disk cost? |
| [Who owns a data file](data-files.md) | How do data files get through crashes, transfers, damage and erasure? |
| [Where a node's bytes are](where-the-bytes-are.md) | What would make an account smaller, and what does a node hold outside its pool? |
| [Where IDs live](where-ids-live.md) | How are event IDs remembered in little memory? |
| [The window edge](window-edge.md) | What happens when millions of items expire together? |
| [Exact numbers](exact-numbers.md) | How do decimals, float sums and statistics come out the same on every copy? |
| [Sequences that were cut off](sequences-that-were-cut-off.md) | How does a sequence know that its limit has dropped something? |
| [Snapshots](snapshots.md) | How is a shard written out while it keeps changing? |
| [The log and writeback](log-and-writeback.md) | How is the log's fsync kept fast beside checkpoints? |
| [Tables](tables.md) | How does an entity keep one row, and how does a snapshot replace all of them? |
| [Counters by a field](groups.md) | How does an entity with millions of events keep a total for each value of a field? |
| [Taking an event back](taking-an-event-back.md) | How does a refund count in its payment's bucket, and stay exact through gaps and repairs? |
| [Fields that are lists](list-fields.md) | How does a set take a list's elements? |
| [The computing of a check](the-computing-of-a-check.md) | Why don't applying and answering get cheaper? |

## Writes, reads and load

| page | the question that it settles |
| --- | --- |
| [The flow of work](flow.md) | How long does a write wait, and who refuses it under overload? |
| [One order of work](one-order-of-work.md) | Which checks are refused in a flood or beside a bot, and by whom? |
| [Failed work costs no more than answered work](failed-work.md) | Why did an overload outlast its cause? |
| [Spare time for hot checks](spare-time-for-hot-checks.md) | Why did payments still fail beside a bot, and what is the simplest limit that spares them? |
| [One outbox for an overload](one-outbox.md) | Where do the events of held-back checks wait, and which key is hot? |
| [What a check waits behind](what-a-check-waits-behind.md) | Why did a node of two cores fall behind while a sixth of its CPU was idle? |
| [Gathering in the client](client-gathering.md) | How long does a client hold a write back? |
| [The capacity of three nodes](three-nodes.md) | What does a check cost three busy nodes, and what do its longest waits wait for? |
| [One kind of request](one-request.md) | Why does every operation carry its time left, and why has the client no sockets? |
| [Event loops](event-loops.md) | Why did loops save CPU and lengthen the tail, and what cured that? |
| [Garbage collections and the tail](collections.md) | Why did a 12 ms collection slow checks for 100 ms, and what allocated? |
| [Threads and gathering](threads-and-gathering.md) | Which goroutine runs a read, and how long does a node gather writes? |
| [Checks that save first](checks-that-save-first.md) | What does it cost to make an event durable before its check is answered? |
| [Checks that save after](save-after.md) | How does a check count its own event, and those that race with it, without waiting for the disk? |
| [Bursts](bursts.md) | How is a burst stopped, and a pending event kept, when writes are refused, primaries change and processes die? |
| [A check is one operation](one-operation.md) | Why does the log own pending events, and what did that replace? |
| [A node waits for its own commit](a-node-waits-for-its-own-commit.md) | What keeps a pending event whose sender is its primary? |
| [Whose duplicate is it?](whose-duplicate.md) | After a lost reply, does a retry get `saved` or `duplicate`? |
| [A primary keeps the answers that leave an event out](kept-answers.md) | How does a check leave out its own first try after a lost reply? |
| [The cost of a check](cost-of-a-check.md) | Where does the time of a check go, and why did a peak outlast its cause? |
| [The fleet](fleet.md) | What did separate machines show that one machine didn't? |
| [The fleet with many callers](fleet-with-many-callers.md) | What limits 960 clients on 96 machines, moves of copies, and a thousand machines? |
| [A node's fixed costs](fixed-costs.md) | What does a node of a fleet pay for, however little it is asked? |
| [The whole fleet on one machine](fleet-on-one-machine.md) | How much do 96 nodes and 960 clients hold on 32 cores, and what stops them there? |
| [Small clusters at their capacity](small-clusters-at-their-capacity.md) | What do three nodes hold, and what does losing one cost them then? |
| [Datagrams between machines](fleet-on-separate-machines.md) | How far are 96 nodes, and a thousand, from the bare packets of separate machines? |
| [A node that shares its core](sharing-cores.md) | How many threads does a node run on a crowded machine, and when does it poll on a timer? |
| [Cold memory](cold-memory.md) | What does a node spend around the engine, and how much could any applier save? |
| [Fresh memory and bursts](fresh-memory.md) | Why did new entities, new segments and checkpoints stall a fleet? |
| [The hot card](hot-card.md) | How is one flooded entity kept from hurting its neighbours? |
| [The list of hot entities](hot-list.md) | How does a node find its busiest entities, and their true rates? |
| [One mark for every missing event](marks-of-missing-events.md) | How does a shard say which entities and minutes lack an event? |
| [Counting a burst over a list's members](bursts-over-members.md) | How do racing checks with `over` count each other? |
| [A secondary keeps each pending event](deposits.md) | How does a pending event outlive a zone, and what does that cost? |
| [A shard that can't rule out a loss of pending events marks itself](beyond-one-failure.md) | What becomes of pending events whose sender and holders all die? |
| [The primary replicates a pending event](the-tail.md) | Who makes a pending event's second copy, and what replaced deposits, rosters of senders and roll calls? |
| [Checking the tail from outside](checking-the-tail-from-outside.md) | Do pending events, marks and flags keep their promises in a record of real clients' calls, and can that check fail? |
| [The secondary passes the answer on](passed-answers.md) | How does a confirmed answer take only one round trip between zones? |
| [The packets of a check](packets-of-a-check.md) | Which packets does a check take, and which changes lowered their cost? |
| [Repairing a lost packet](repairing-a-lost-packet.md) | When does a client repeat a packet, and when does it suspect a node? |
| [Checks go before batches in a lasting overload](checks-before-batches.md) | Which work gives way when an overload lasts? |
| [A stall is no overload](a-stall-is-no-overload.md) | Why did a stalling primary refuse writes, and flag its shards' answers? |
| [Cheap shards, and the rest of a check's cost](cheap-shards.md) | What does a shard cost in each round, and where does the rest of a check's CPU go? |
| [The hot path of a check](the-hot-path.md) | What was taken off a check's pure parts, and why does no design halve them? |
| [The last microseconds of a check](the-last-microseconds.md) | What did a profile of full nodes leave to gain, and does a robbed machine recover? |
| [Seven targets for capacity, and what stands in their way](targets-for-capacity.md) | For each target of cost and capacity, what are its figure, its roofline and the designs? |
| [The time between two polls](long-turns.md) | What keeps a node from polling for milliseconds? |
| [A core for each loop](a-core-for-each-loop.md) | Who took the loops' cores, and why did one front loop lose? |
| [Chores give way to checks](chores-give-way.md) | What does a check wait for inside a busy node? |
| [Bulk work gets the time that checks leave](bulk-work.md) | How do copies, imports and catching up keep out of the way of checks? |
| [Pacing copies by late answers](pacing-by-late-answers.md) | How fast may copies and logs travel while checks go on? |
| [Own shards first](own-shards-first.md) | What does a return cost its peers, and how soon can the node relieve them? |
| [Holding a bot back by the other answers' tail](holding-a-bot-back.md) | When is a bot cut, if the node itself still has time? |
| [Handovers in a sale](handovers-in-a-sale.md) | What moves primaries in a sale, and what do its bad checks wait for? |
| [Floods, bots and firewalls over channels](floods-over-channels.md) | What do floods, bots and firewalls do to checks in datagrams? |
| [Debts](debts.md) | How does an update that a check has counted stay flagged until the log has it or its mark? |
| [Shadow values in spare time](shadow-values-in-spare-time.md) | When does a shadow value ride with its check, and when does it wait? |
| [Cheaper turns](cheaper-turns.md) | What does the kernel cost a check, why do idle loops not nap, and what does a robbed loop hold up? |
| [Fuller Forwards](fuller-forwards.md) | How was the tail made cheaper, and which work did lateness itself cause? |

## Limits and attacks

| page | the question that it settles |
| --- | --- |
| [Memory under attack](memory-under-attack.md) | What does a node refuse first as its memory runs out? |
| [Running out of room](running-out-of-room.md) | How does a node keep working, and recover, on a full disk? |
| [Chosen hashes](chosen-hashes.md) | What stops a client from choosing keys or IDs that collide? |
| [Guarding the port](guarding-the-port.md) | How are web pages and idle connections kept out, and administrative acts logged? |
| [Work by time](work-by-time.md) | How does a primary keep its secondaries from falling behind a costly key? |
| [Outgrown nodes](outgrown-nodes.md) | What does a returning node do when its shards no longer fit its memory? |
| [Objects on trial](objects-on-trial.md) | Which objects may the `extend` right fill? |
| [A sale, a bot and a surge](a-sale-a-bot-and-a-surge.md) | Why were a sale's checks refused while cores were idle? |

## History, files and streams

| page | the question that it settles |
| --- | --- |
| [The ledger](history-ledger.md) | How does an old event count once, after its ID is forgotten? |
| [Old job notes](old-job-notes.md) | What can the catalog forget of an import, without letting it count twice? |
| [Importing a file twice](import-counts-once.md) | How did the first release answer that, before the ledger? |
| [The speed of an import](import-speed.md) | What limits an import beside live traffic? |
| [A fill that ends, late in a busy day](fill-speed.md) | Why did a fill not end late in a busy day? |
| [Reading files](reading-files.md) | How are real exports read without guessing? |
| [Streams](streams.md) | How does each event of a Kafka topic count once, at any lag? |
| [Streams that go wrong](streams-that-go-wrong.md) | What does a consumer do about a truncated log, compaction, a wrong clock or a huge backlog? |
| [Needed values](needed-values.md) | How is a renamed field told from an optional one without guessing? |
| [A tally of dead letters](a-tally-of-dead-letters.md) | How is a run of invalid records counted through restarts and rebalances? |
| [Libraries for Avro and histograms](libraries-for-avro-and-histograms.md) | Why do the Avro reader and the benchmark's histogram use no library? |
| [Unread metadata](unread-metadata.md) | What does a consumer do with a rule or a header that it can't apply? |
| [Managed Kafka](managed-kafka.md) | Which libraries log in by OAuth and IAM, and read Protobuf? |
| [Repair](repair.md) | How are wrong events taken out of a running cluster? |
| [Erasing mentions](erasing-mentions.md) | How is a key erased where other entities hold it? |
| [One cutoff for an erasure](one-cutoff-for-an-erasure.md) | Which events does an erasure take, when clocks differ? |
| [Erasure in the Go client](erasure-in-the-go-client.md) | Why does every Go client still link the steps of an erasure? |
| [Erased members of sets](erased-members-of-sets.md) | How does a set forget an erased key and keep its count? |
| [Repairing an open bucket](repairing-an-open-bucket.md) | How is today's total corrected while events keep coming, and how is a wrong file noticed? |
| [Replay](replay.md) | How does training data get the values that live checks gave? |
| [A record with two readings is reported like one that lacks a value](ambiguous-records.md) | What happens to a record that can be read in two ways? |
| [The order of a shard's IDs tells a return from a resend](returning-ids.md) | How is an outcome that returns told from a resend? |
| [A chunk of history carries its erased keys](erased-keys-in-chunks.md) | How does an import leave erased keys out once a blocklist is full? |
| [Shards track unfinished imports](unfinished-imports.md) | Which answers does a half-done import flag, and how does it resume? |
| [One noun for what an answer may lack](gaps.md) | How is each flag named, kept narrow, and ended by evidence? |
| [A topic as a source of rows](reading-a-topic-again.md) | How do a top-up and a fill read a period from a topic? |
| [Ending a gap from its own minutes](top-ups.md) | How does a gap end without a whole bucket's events? |
| [One seeded test of imports, streams, erasures and archives](one-test-of-the-whole.md) | How are imports, streams, erasures and archives tested together, and what did that find? |
| [What a file's key means](what-a-files-key-means.md) | Why is a doubtful spelling refused, and not converted? |
| [Cures and histories](cures-and-histories.md) | Which cure ends a gap, and on which history may a job end? |
| [Alerts in order](alerts-in-order.md) | How does a consumer check its records without changing their partition's order? |
| [What a broker's answer proves](what-a-broker-proves.md) | Which answers of a broker may move a stream, or make it current? |
| [Following a database](following-a-database.md) | What does a table need of a change record, and how do loads and changes keep their order? |

## Clients and interfaces

| page | the question that it settles |
| --- | --- |
| [Named checks](named-checks.md) | Who plans a named check, and when does a change to one take effect? |
| [Expressions](expressions.md) | Which library parses an expression, and who runs it? |
| [An address's network as a key](network-prefixes.md) | How does `ip_prefix` read addresses, and how is the last release kept from it? |
| [Reductions](reductions.md) | Where are a sequence's rows reduced, without delaying other checks? |
| [Derived fields and time zones](derived-fields.md) | How does a computed field get the same value everywhere, and what may it store? |
| [A second hop, and windows of the calendar](second-hop.md) | Who asks a list's members, and by whose clock does a day begin? |
| [Raising a sequence's limit](raising-a-limit.md) | How do copies agree on the items that the old limit had cut off? |
| [Trust, batches, and the cost of each interface](interfaces.md) | What must a caller test in a reply, and what does a check of 40 values cost it? |
| [Explaining an answer](explaining-an-answer.md) | How does one see into a check without slowing the others? |
| [JSON in front of the client](json-front.md) | How is HTTP served, and what does it cost? |
| [The public types](public-types.md) | Why does the Go client declare twins of internal types? |
| [The Python and Java clients](thin-clients.md) | Why do they speak HTTP, and what logic do they keep? |
| [Long lists in Python and Java](long-lists.md) | How do a thousand items reach Python and Java, and why are the targets missed? |
| [The log of decisions](the-decision-log.md) | Where is a decision's line made, what does it cost, and where are earlier schemas kept? |
| [Alerts from a stream](alerts.md) | How does a repeated check of a stream count the same records? |
| [Shadow values, and the right to extend](shadow-values.md) | How is a rule tried without risk, and what may its author reach? |
| [A front for the gateway's checks](gateway-front.md) | How does a gateway stay cheap, and answer in an overload? |
| [What a check costs its caller](cheap-callers.md) | Where does a fleet's client spend its time, and how does it avoid garbage? |
| [Checks in sealed datagrams](checks-in-datagrams.md) | How does a check reach a node without a connection? |
| [A roll call ends the flags](roll-call.md) | How does a new primary learn that no sender still holds an event? |
| [One budget for dials](dial-budget.md) | Why did one stall make a fleet dial for ever? |
| [The claims of recent batches](claims.md) | What did telling a resent batch's saves from duplicates cost? |
| [Dead connections](dead-connections.md) | How does a dead connection or address cost a caller only one try? |
| [One question about a client's path](one-question-about-a-path.md) | When does a client leave a bad path to one node? |
| [One dial for a firewall](one-dial-for-a-firewall.md) | Can a client tell a firewall from a stall within a second? |

## Proof and measurement

| page | the question that it settles |
| --- | --- |
| [Modelling the protocol](modelling-the-protocol.md) | How are the rules checked exhaustively, and what did that find? |
| [The simulator](simulation.md) | How is the real code run under seeded faults, and what did that find? |
| [Simulating the client](simulating-the-client.md) | How are the real client and a node's serving run under those faults, and what did that find? |
| [Judging the promises](judging-the-promises.md) | How does `lately verify` find one short answer among millions? |
| [Judging a benchmark](judging-a-benchmark.md) | How are answers checked at full load, from many machines? |
| [The bad day](the-bad-day.md) | How are checks measured through loss, delay and failures, and which trouble costs most? |
| [A shorter gate](a-shorter-gate.md) | Where did CI's 42 minutes go, and how do its stages run side by side without failing timed tests? |
| [Measuring on one machine](one-machine-runs.md) | Which figure is the headline, and which runs are behind the manual's figures? |
| [The manual's shape](the-manuals-shape.md) | Why four parts in one folder, and tables that are tested and not generated? |
| [Five jobs from the manual alone](five-jobs-from-the-manual.md) | Where did a new reader stumble, and what changed? |
| [One set of figures](one-set-of-figures.md) | How are all of the manual's figures taken at one commit, beside an earlier build? |
| [Figures from before the set](earlier-figures.md) | What did the manual report until then? |
| [The figures of version 7](the-last-figures.md) | How were all figures taken at one commit, and what did each run give? |
| [Interfaces and tools beside the sixth release](interfaces-beside-the-sixth-release.md) | What became slower in version 7, and why? |
| [Figures from before the last set](figures-before-the-last-set.md) | What did the manual's tables say before they were cut down? |
| [Valkey as a peer](valkey-as-a-peer.md) | How is the comparison with Valkey kept fair? |
| [The baseline](baseline.md) | Which version are later ones measured against? |
| [What the contracts deleted](what-the-contracts-deleted.md) | Why did simpler contracts leave the source larger? |
| [Cases that the contracts changed](cases-that-the-contracts-changed.md) | Did a fixed bug come back, and which test stands for each changed case? |
| [Where the time goes at full size](where-the-time-goes.md) | How far is each phase on 96 machines from its limit, and what breaks first? |
| [Fifteen robbed machines](fifteen-robbed-machines.md) | Do the tunings from one machine hurt where hosts steal time, and would a keener judge of slow nodes help? |
| [Checking quick elections from outside](checking-quick-elections-from-outside.md) | Do the promises hold through quick elections, passed answers and handovers? |
| [Checking the seventh release's promises from outside](checking-features-from-outside.md) | Which rule judges each promise in a record of calls under faults, with tables, switches, streams and top-ups, and what isn't judged? |
| [Checking the seventh release against the earlier ones](checking-the-seventh-release.md) | Do a rolling upgrade, all six releases' data and the reproductions of earlier bugs hold? |
| [Power cuts on real machines](power-cuts.md) | Does version 7 keep every saved event when one, two or all machines lose their unsynced writes? |
| [What the eighth release's fixes cost](what-the-eighth-releases-fixes-cost.md) | Does a healthy check take more CPU or packets than in the seventh release? |
| [Checking debts from outside](checking-debts-from-outside.md) | What did an independent record of calls under faults show of the eighth release's live path? |
| [A check's cost by phase](a-checks-cost-by-phase.md) | Where does a check's CPU go, and what is the least that it could take? |
| [Winning back speed](winning-back-speed.md) | What did the work on speed gain in all, and what stands in the way? |

## Bugs

Each file says who found the bug, how it showed, its cause, the fix with its failed tries and its cost, and the test that shows it.
[The limits that no fix can remove](inherent-limits.md) have a page of their own.

### Open

- [A clean reboot beside a dead node and a loading one makes shards wait](bugs/a-copy-that-is-behind-takes-no-receipt.md)
- [A client that a bot floods with refused events has less room](bugs/a-flooded-client-has-less-room.md)
- [A corrected record is refused, or leaves a flag](bugs/corrections-that-leave-a-flag.md)
- [A first try that reaches its primary twice is told `duplicate`](bugs/a-first-try-that-arrives-twice.md)
- [A repair or a second fill takes a file that is slightly wrong](bugs/jobs-that-miss-a-wrong-file.md)
- [A sale fills one node's socket in a fleet](bugs/a-sale-fills-a-fleet-nodes-socket.md)
- [An old reset holds a client up for a second](bugs/an-old-reset-holds-a-client-up-for-a-second.md)
- [Calls fail or wait for too long at the limits](bugs/outages-at-the-limits.md)
- [Healthy use flags answers that are right](bugs/needless-flags-that-remain.md)
- [Some printed cures are refused, or leave their flag](bugs/printed-cures-that-fail.md)
- [Some records of a stream give a wrong answer with no flag](bugs/records-that-are-misread-with-no-flag.md)
- [Some replies and messages mislead](bugs/replies-that-mislead.md)
- [Two seeds outrun the judge's allowances](bugs/two-seeds-outrun-the-judges-allowances.md)

### Partly fixed

- [A row that moved to another partition of its table counted twice](bugs/a-moved-row-counted-twice.md)
- [No judged fault run covers much of the product](bugs/fault-runs-leave-features-out.md)
- [Trusted answers lacked the attempts that a client was holding back](bugs/trusted-answers-lack-a-bots-held-back-attempts.md)

### Not reproduced

- [Four runs of a record check broke a rule about flags](bugs/four-runs-broke-a-rule-about-flags.md)

### Stated limits

- [A bot with many connections fails a gateway's other checks](bugs/a-bot-with-many-connections-fills-a-gateway.md)
- [A full secondary and a dead primary stop a shard](bugs/a-full-secondary-and-a-dead-primary-stop-a-shard.md)
- [A new pod and a dead peer stop a shard](bugs/a-new-pod-and-a-dead-peer-stop-a-shard.md)
- [A value moves to a column that came beside it](bugs/a-value-moves-to-a-column-that-came-beside-it.md)
- [An election that no consumer watches cuts unread records](bugs/an-unwatched-election-cuts-unread-records.md)
- [Two copies stand in for one primary at once](bugs/two-copies-stand-in-at-once.md)
- [`exclude_event` counts the first try that a dead primary has saved](bugs/exclude-event-counts-a-dead-primarys-try.md)

### Fixed

- [A 32-bit Parquet column with 33-bit deltas is read as other numbers](bugs/parquet-deltas-of-33-bits-are-misread.md)
- [A CloudEvent without data is skipped as a tombstone](bugs/a-cloudevent-without-data-is-skipped.md)
- [A JSON null in a header or a key becomes the key `null`](bugs/a-json-null-header-is-a-key.md)
- [A NaN in Avro or Protobuf becomes the key `NaN`](bugs/a-nan-in-avro-becomes-a-key.md)
- [A NaN in Parquet is a missing amount](bugs/a-nan-in-parquet-is-a-missing-amount.md)
- [A Parquet column of the type JSON keeps its quotes in a key](bugs/a-parquet-json-column-keeps-its-quotes.md)
- [A Parquet file loses a field if the column under another name begins with nulls](bugs/parquet-misses-a-renamed-column-that-begins-with-nulls.md)
- [A Protobuf ID whose parts are all unset merges events](bugs/unset-protobuf-parts-merge-ids.md)
- [A Protobuf record of defaults is skipped as a tombstone](bugs/an-empty-protobuf-record-is-skipped.md)
- [A Python or Java client stays with nodes that were given up](bugs/a-thin-client-stays-with-given-up-nodes.md)
- [A `--disjoint` import counts twice after the catalog is recovered](bugs/a-disjoint-import-counts-twice-after-a-recovery.md)
- [A `--disjoint` import that a recovery has lost in part is called imported](bugs/a-lost-disjoint-import-is-called-imported.md)
- [A `--disjoint` import that a repair has stopped counts twice when it is run again](bugs/a-disjoint-import-counts-twice-after-a-repair.md)
- [A `--start` in the future reads from the present](bugs/a-start-in-the-future-reads-at-once.md)
- [A backup after a drop holds an erased key](bugs/a-backup-after-a-drop-holds-an-erased-key.md)
- [A backup fails on a slow store, and a restore's second run on starting nodes](bugs/a-backup-or-its-restore-gives-up-early.md)
- [A backup of a full catalog passed its check and never restored](bugs/a-backup-of-a-full-catalog-never-restores.md)
- [A backup through a node with other first tokens forgets a revocation](bugs/a-backup-through-a-newer-node-forgets-a-revocation.md)
- [A backup to a URL stays on the machine](bugs/a-backup-to-a-url-stays-on-the-machine.md)
- [A backup with another backup's files passes the check](bugs/a-backup-of-mixed-files-passes.md)
- [A bare `NaN` in JSON becomes an absent value](bugs/a-bare-nan-becomes-absent.md)
- [A batch of checks with `over` fails the small checks beside it](bugs/a-batch-with-over-fails-other-checks.md)
- [A boolean with no value in a mapping file is false](bugs/an-empty-switch-in-a-mapping-file-is-false.md)
- [A bot hangs the Go client that carries it](bugs/a-bot-hangs-its-client.md)
- [A bot that starts slowly is never hot](bugs/a-bot-that-starts-slowly-is-never-hot.md)
- [A bot used up the turns of its neighbours' alerts](bugs/a-bot-used-up-its-neighbours-alerts.md)
- [A bot whose checks are held back fails other checks through its events](bugs/a-held-back-bots-events-fail-other-checks.md)
- [A bot's checks on one card get other cards' checks refused](bugs/a-bots-checks-fail-its-neighbours.md)
- [A brisk rolling restart is taken for an unclean election](bugs/a-brisk-rolling-restart-looks-unclean.md)
- [A bulk erasure filled a node's memory, and then its disk](bugs/a-bulk-erasure-fills-a-nodes-memory.md)
- [A burst passes a limit on a value with `over`](bugs/burst-passes-a-limit-over-members.md)
- [A burst that is stamped just too early passes its limit, with no flag](bugs/a-burst-that-is-just-too-early-passes.md)
- [A burst that mixes both ways of saving passes a limit on a healthy cluster](bugs/mixed-saves-pass-a-limit.md)
- [A busy entity's set counts a member twice](bugs/a-busy-set-counts-a-member-twice.md)
- [A busy gateway drops the attempts whose derived field overflows](bugs/a-busy-gateway-drops-attempts-whose-field-overflows.md)
- [A busy merchant stays hot while nodes stall](bugs/a-busy-merchant-stays-hot-while-nodes-stall.md)
- [A busy shard with a slow checkpoint can't be backed up](bugs/a-slow-checkpoint-fails-a-backup.md)
- [A call fails just as its client moves to a promoted region](bugs/a-call-fails-just-as-its-client-moves.md)
- [A caller kept the map of half a recovery](bugs/a-caller-keeps-the-map-of-half-a-recovery.md)
- [A caller missed a rollback once the log had grown again](bugs/a-caller-misses-a-short-rollback.md)
- [A caller moved back to an older restore](bugs/a-caller-moves-back-to-an-older-restore.md)
- [A caller never gets round a bad path to one node](bugs/a-caller-never-gets-round-a-bad-path.md)
- [A caller that called no survivor wasn't told of a recovery](bugs/a-caller-that-calls-no-survivor-is-not-told.md)
- [A caller that is frozen together with its primary gets a stale answer](bugs/two-frozen-machines-agree-on-a-stale-answer.md)
- [A caller that reaches both sides stays with nodes that were given up](bugs/a-caller-stays-with-given-up-nodes.md)
- [A caller with a slow clock passes every short limit](bugs/a-slow-caller-passes-every-limit.md)
- [A catalog that was given up overruled the recovered one](bugs/a-given-up-catalog-overrules-the-recovered-one.md)
- [A change log's markers stop a consumer](bugs/change-markers-stop-a-consumer.md)
- [A change of the schema during an upgrade flags shards for 40 s](bugs/a-schema-change-during-an-upgrade-flags-shards.md)
- [A change record with only its place in the log passes for an event](bugs/a-change-with-only-its-place-passes-for-an-event.md)
- [A change record's other members reject or fill a row's NULL](bugs/an-envelopes-members-stand-in-for-a-null.md)
- [A change removed a row that its record didn't prove](bugs/a-change-removed-a-row-that-it-did-not-prove.md)
- [A changed cpuset leaves a node's threads on a few of its cores](bugs/a-changed-cpuset-leaves-threads-on-few-cores.md)
- [A changed key counts twice if its place in the log has a short name](bugs/a-short-name-of-a-place-in-the-log-is-missed.md)
- [A changed primary key counts twice in a file, with transaction metadata or a `source` that is text](bugs/a-change-of-a-key-hides-its-place.md)
- [A channel whose cookie has gone stale never opens](bugs/a-channel-with-a-stale-cookie-never-opens.md)
- [A channel's reset is not authenticated](bugs/a-channels-reset-is-not-authenticated.md)
- [A check of a past event gives today's values, trusted](bugs/a-past-event-gets-todays-values.md)
- [A check that saved first counted a stream's refused batch](bugs/a-check-that-saves-first-counts-a-refused-stream.md)
- [A check that saves first can have answers beside `unknown`](bugs/answers-come-beside-an-unknown-event.md)
- [A check that saves first fails when one node freezes during a change of the schema](bugs/a-check-fails-for-a-freeze-at-a-schema-change.md)
- [A check waits for a second after its shard has moved](bugs/a-check-waits-a-second-after-its-shard-has-moved.md)
- [A check was told `duplicate` for an event that was too large to send](bugs/a-too-large-event-is-called-a-duplicate.md)
- [A check without a time crashes the node or the gateway that runs it](bugs/a-check-without-a-time-crashes-its-node.md)
- [A check's answers lack its refused event](bugs/a-checks-answers-lack-its-refused-event.md)
- [A check's event that ends rejected can flag its entity, and no log names it](bugs/an-entity-stays-flagged-with-all-its-events.md)
- [A check's only try was told `duplicate`](bugs/a-tail-that-is-logged-again-makes-a-first-try-a-duplicate.md)
- [A checkpoint that can't be read is never replaced](bugs/an-unreadable-checkpoint-stays.md)
- [A clean stop dropped the queued log lines](bugs/a-clean-stop-dropped-queued-log-lines.md)
- [A clean stop drops the unsaved events of a copy that has moved](bugs/a-clean-stop-drops-a-moved-copys-events.md)
- [A client gives up its oldest events unsent, behind one young update](bugs/a-young-update-blocks-overdue-ones.md)
- [A client reads a padded handshake one byte at a time](bugs/a-handshake-is-read-bytewise.md)
- [A client that was generated from the OpenAPI description got empty answers](bugs/a-generated-client-gets-empty-answers.md)
- [A column that mostly agrees with an optional field flags a healthy stream](bugs/a-column-that-mostly-agrees-flags-a-healthy-stream.md)
- [A confirmation ends the flag that another mapping raised](bugs/a-confirmation-ends-another-mappings-flag.md)
- [A connection is replaced before its path is judged](bugs/a-connection-is-replaced-before-its-path-is-judged.md)
- [A connector's backlog that can't be parsed lies outside the marked period](bugs/a-backlog-that-cannot-be-parsed-lies-outside-the-mark.md)
- [A connector's envelope made every null ambiguous](bugs/an-envelope-makes-every-null-ambiguous.md)
- [A connector's own time in the ID doubles a resend](bugs/a-send-time-in-the-id-doubles-a-resend.md)
- [A consumer accepts a `--rename` that finds nothing](bugs/consume-accepts-a-rename-that-finds-nothing.md)
- [A consumer logs card numbers](bugs/a-consumer-logs-a-records-values.md)
- [A consumer loops on a compacted topic of dead letters](bugs/a-compacted-topic-refuses-dead-letters.md)
- [A consumer often can't start beside one dead broker](bugs/a-consumer-cannot-start-beside-a-dead-broker.md)
- [A consumer reads its topic's settings only when it starts](bugs/a-topics-settings-are-read-only-once.md)
- [A consumer stops while nothing reads its log](bugs/a-stalled-log-stops-a-consumer.md)
- [A consumer whose coordinator is silent idles, and outlives SIGTERM](bugs/a-consumer-outlives-sigterm.md)
- [A consumer with alerts saves a partition out of order](bugs/alerts-reorder-a-partition.md)
- [A consumer with too few rights left a stream that nobody read](bugs/an-alerts-token-left-a-stream-behind.md)
- [A context in the registry's URL finds no schema, and a rate limit stops a stream](bugs/a-named-context-finds-no-schema.md)
- [A copy passes for the holder of deposits that it doesn't have](bugs/a-copy-passes-for-a-holder.md)
- [A copy that is catching up holds checks](bugs/a-copy-that-catches-up-holds-checks.md)
- [A count with groups let a repair remove saved events](bugs/a-count-with-groups-let-a-repair-remove-events.md)
- [A counted event ended rejected, with no log line and no flag](bugs/a-rejection-overtakes-its-checks-answer.md)
- [A counter's groups escaped the guards on spellings](bugs/a-counters-groups-escaped-the-guards-on-spellings.md)
- [A cut in `init` leaves a dead cluster](bugs/a-cut-in-init-leaves-a-dead-cluster.md)
- [A cut-off node refuses new tokens, and misleads `drain`](bugs/a-cut-off-node-misleads.md)
- [A dead letter flags its entities for their whole windows](bugs/a-dead-letter-flags-whole-windows.md)
- [A dead letter flags nothing if it reuses an ID, or has an overlong value](bugs/a-dead-letter-flags-nothing.md)
- [A dead letter said that it didn't count, and did](bugs/a-dead-letter-that-counts.md)
- [A dead letter with an unreadable time leaves some objects complete](bugs/an-unreadable-time-rules-out-a-derived-condition.md)
- [A delete or a snapshot's row counts if its mark is `t` or `1`](bugs/a-delete-marked-t-counts.md)
- [A delete, a changed key or a TRUNCATE left a table's row](bugs/a-delete-or-a-changed-key-left-a-tables-row.md)
- [A deposed primary's schema entry overtakes pending events](bugs/an-old-schema-entry-overtakes-pending-events.md)
- [A deposit saves a duplicate again](bugs/a-deposit-saves-a-duplicate-again.md)
- [A deposit stays in its primary's zone](bugs/a-deposit-stays-in-its-primarys-zone.md)
- [A derived `''` is absent for objects, but present for other derived fields](bugs/empty-derived-string-is-both-absent-and-present.md)
- [A disjoint chunk that was sent again counted twice for a type that had been filled since](bugs/a-resent-chunk-doubles-a-new-type.md)
- [A disk with no inodes left is not seen as full](bugs/a-disk-without-inodes-is-not-full.md)
- [A doubling kept an erased key in the archive](bugs/a-doubling-kept-an-erased-key-in-the-archive.md)
- [A drain ends before its node's counted events are safe](bugs/a-drain-ends-before-its-nodes-events-are-safe.md)
- [A drain never ended while the cluster had rules 7](bugs/a-debt-holds-up-a-drain-in-an-upgrade.md)
- [A drain or a clean restart after a crash drops deposits](bugs/a-planned-change-drops-deposits.md)
- [A dropped field halts a declared stream](bugs/a-dropped-field-halts-a-declared-stream.md)
- [A failed entry forgot an event that was nearly too early](bugs/a-failed-entry-forgot-a-nearly-early-event.md)
- [A failed entry forgot an event that was nearly too late](bugs/a-failed-entry-forgot-a-nearly-late-event.md)
- [A failed erasure hides behind an overlapping one](bugs/a-failed-erasure-hides-behind-an-overlapping-one.md)
- [A failover never ends beside a slow disk](bugs/no-failover-beside-a-slow-disk.md)
- [A false release of a sealed region was never flagged](bugs/a-false-release-is-never-flagged.md)
- [A far client never reconnects to a primary while its relays run the last release](bugs/a-far-client-never-reconnects-beside-old-nodes.md)
- [A far deadline breaks a client's connections](bugs/a-far-deadline-breaks-connections.md)
- [A fetch with no records is taken for compaction](bugs/an-empty-fetch-is-taken-for-compaction.md)
- [A field that the producer encrypts makes each event a new entity](bugs/an-encrypted-key-makes-each-event-a-new-entity.md)
- [A file loses an event that came just after an erasure](bugs/a-file-loses-an-event-just-after-an-erasure.md)
- [A file's row that lacks a needed value is saved with no flag](bugs/a-files-row-lacks-a-value-unflagged.md)
- [A fill after a raised `keep` is refused under live traffic](bugs/a-fill-after-a-raised-keep-is-refused.md)
- [A fill calls an object complete though its rows had unknown values](bugs/a-fill-drops-unknown-values.md)
- [A fill clears the marks of given-up events](bugs/fill-clears-given-up-marks.md)
- [A fill forgets dead letters without a key](bugs/a-fill-forgets-dead-letters-without-a-key.md)
- [A fill forgets that a stream lacked a value](bugs/a-fill-forgets-a-lacked-value.md)
- [A fill is refused after an import of erased rows](bugs/a-fill-is-refused-after-an-import-of-erased-rows.md)
- [A fill of an added type took wrong files](bugs/a-fill-of-an-added-type-took-wrong-files.md)
- [A fill or a `--disjoint` import goes on after a repair](bugs/a-job-goes-on-after-a-repair.md)
- [A fill that reaches further back forgets expired marks](bugs/a-fill-forgets-expired-marks.md)
- [A filled object is complete though it lacks dead letters](bugs/a-fill-forgets-dead-letters.md)
- [A first sighting after `max_members` is late and complete](bugs/first-sighting-past-max-members.md)
- [A first sighting is late and complete once the mark of a given-up event has expired](bugs/a-first-sighting-outlives-a-given-up-events-mark.md)
- [A first sighting rests on an event that a repair has removed](bugs/a-first-sighting-rests-on-a-removed-event.md)
- [A fleet stays overloaded after a stall](bugs/an-overload-outlasts-a-stall.md)
- [A fleet's client fails for half a minute once its datagrams are dropped](bugs/blocked-datagrams-stop-a-fleets-client.md)
- [A fleet's client fetches the map from stale addresses](bugs/a-fleets-client-fetches-the-map-from-stale-addresses.md)
- [A flood's flag outlasts a failover](bugs/a-floods-flag-outlasts-a-failover.md)
- [A flood's oldest events are flagged for only a minute if their sender is killed](bugs/dropped-events-of-a-dead-sender.md)
- [A flooded gateway drops attempts, and marks none](bugs/a-busy-gateway-drops-attempts.md)
- [A follower logged the old location's lease as a new one](bugs/a-copied-lease-is-logged-as-new.md)
- [A fork under gevent gives the parent another card's answer](bugs/a-fork-under-gevent-swaps-answers.md)
- [A former archive confirms a snapshot](bugs/a-former-archive-confirms-a-snapshot.md)
- [A full catalog refuses repairs](bugs/a-full-catalog-refuses-repairs.md)
- [A gateway behind a port mapping is ready, and fails every check](bugs/a-gateway-is-ready-behind-a-port-mapping.md)
- [A gateway drops a small check whose body comes after 10 seconds](bugs/a-gateway-drops-a-slow-body.md)
- [A gateway ignores `timeout_ms` until it has connected](bugs/a-gateway-ignores-a-timeout-until-it-connects.md)
- [A gateway misjudges a check that its token may not make](bugs/gateway-misjudges-rights.md)
- [A gateway misses a hot key that is derived](bugs/a-gateway-misses-a-derived-hot-key.md)
- [A gateway serves its metrics to a revoked token](bugs/a-gateway-serves-metrics-to-a-revoked-token.md)
- [A gateway takes 10 seconds to refuse a revoked token beside a frozen node](bugs/a-revoked-token-waits-for-a-frozen-node.md)
- [A gateway that is cut off approves by an old rule](bugs/a-cut-off-gateway-approves-by-an-old-rule.md)
- [A gateway that stops beside an unfinished request drops its pending events unlogged](bugs/a-stopped-gateway-drops-events-unlogged.md)
- [A gateway went over to any other cluster at one of its addresses](bugs/gateway-joins-another-cluster.md)
- [A gateway whose dial fails drops the events of its checks](bugs/a-gateway-whose-dial-fails-drops-events.md)
- [A gateway whose first nodes were replaced left its cluster for a test of its backup](bugs/gateway-leaves-a-live-cluster-for-a-test-of-its-backup.md)
- [A gateway's imports are refused for some seconds after the switch of the rules](bugs/a-gateways-imports-are-refused-after-the-switch.md)
- [A gevent worker freezes at its first call](bugs/a-gevent-worker-freezes.md)
- [A half-done import gave complete answers](bugs/a-half-done-import-gives-complete-answers.md)
- [A handover drops admitted events](bugs/handover-drops-admitted-events.md)
- [A handover makes cards incomplete for the events of failed checks](bugs/a-handover-marks-the-events-of-failed-checks.md)
- [A held check asked for its renewal too late](bugs/a-held-check-asks-for-its-renewal-too-late.md)
- [A held-back update's flag ends before it is saved](bugs/a-held-keys-name-lapses-before-it-is-saved.md)
- [A hint that is saved early makes its own sender a duplicate](bugs/a-hint-that-is-saved-early-makes-a-duplicate.md)
- [A hole in one shard's archived log hid an erasure](bugs/a-hole-in-one-shards-log-hides-an-erasure.md)
- [A hop fails with the overflow of an entity that its list doesn't name](bugs/a-hop-fails-with-an-entity-that-it-does-not-list.md)
- [A hop in a check that saves first lacks pending events](bugs/a-hop-that-saves-first-lacks-pending-events.md)
- [A hop took a ranked list for newest first](bugs/a-hop-takes-a-ranked-list-for-newest-first.md)
- [A hop's item has two values](bugs/a-hops-item-has-two-values.md)
- [A hot key's flag stays with the old primary](bugs/a-hot-keys-flag-stays-with-the-old-primary.md)
- [A job took any refusal for being overtaken](bugs/a-job-took-any-refusal-for-being-overtaken.md)
- [A join fills a small node into its reserve, and imports stop](bugs/a-join-fills-a-small-node-into-its-reserve.md)
- [A join or a removal can flag a shard's answers for 40 s](bugs/a-planned-move-flags-a-shard-for-40-s.md)
- [A key is called hot for its reads of hours ago](bugs/an-idle-loop-remembers-a-hot-key.md)
- [A key that returned during its erasure kept its erased totals](bugs/a-returning-key-keeps-its-erased-totals.md)
- [A key with a JSON escape is never hot at a gateway](bugs/an-escaped-key-is-never-hot-at-a-gateway.md)
- [A key with fixed decimals counted as another](bugs/a-key-with-fixed-decimals-counted-as-another.md)
- [A killed load was unflagged for a minute](bugs/a-killed-load-is-unflagged-for-a-minute.md)
- [A lack of descriptors counted as damage](bugs/a-lack-of-descriptors-counts-as-damage.md)
- [A large Avro double is rejected by a float field](bugs/a-large-avro-double-is-rejected.md)
- [A large event loses fields that were just declared](bugs/large-event-loses-new-fields.md)
- [A large list conflicts with itself in another spelling](bugs/a-large-list-conflicts-with-itself.md)
- [A large reduction in a check that saves first stalls its shard's other checks](bugs/a-large-reduction-stalls-other-checks.md)
- [A late alert loses the start of its window, and is trusted](bugs/an-alert-loses-the-start-of-its-window.md)
- [A late event doesn't continue a sighting that history brought just after its expiry](bugs/a-late-event-misses-an-imported-sighting.md)
- [A late event that closes a gap loses the first sighting](bugs/late-event-loses-first-sighting.md)
- [A late node gives its shards to overloaded peers](bugs/a-late-node-gives-its-shards-to-overloaded-peers.md)
- [A late node's large frames were overtaken](bugs/a-late-nodes-large-frames-were-overtaken.md)
- [A late report of a stop ended a later promotion's gap](bugs/a-late-stop-ends-a-later-promotions-gap.md)
- [A late report of loss missed the shards of a doubling](bugs/a-late-report-of-loss-misses-new-shards.md)
- [A late resend hides a rename from a stream without dead letters](bugs/a-late-resend-hides-a-rename.md)
- [A late step hides the return that follows it](bugs/a-late-step-hides-a-return.md)
- [A legal batch can't be saved](bugs/a-legal-batch-is-refused.md)
- [A legal schema hung one node after another](bugs/large-schema-hangs-nodes.md)
- [A link sent a node's debts for ever, and no shard had a primary](bugs/large-debts-wedge-a-link.md)
- [A list grew when it was converted](bugs/a-list-grows-when-it-is-converted.md)
- [A live event that is older than keep loses a first sighting](bugs/a-live-event-older-than-keep-loses-a-first-sighting.md)
- [A load across a recovery reported success](bugs/a-load-across-a-recovery-reported-success.md)
- [A load brought an erased key into a field that a check had given since](bugs/a-load-brought-an-erased-key-into-a-later-place.md)
- [A load refused Debezium's snapshot](bugs/a-load-refused-debeziums-snapshot.md)
- [A load that had filled the memory kept the right one out](bugs/a-wrong-load-keeps-the-right-one-out.md)
- [A load without `--as-of` brought an erased key back](bugs/a-load-revived-an-erased-key.md)
- [A local timestamp in a field ignores `--time-zone`](bugs/a-fields-local-timestamp-ignores-the-zone.md)
- [A lone caller waits for the nodes' rounds](bugs/a-lone-caller-waits-for-rounds.md)
- [A lone node that stops can't mark the events that it gives up](bugs/a-lone-node-that-stops-marks-nothing.md)
- [A long string in a float field panics](bugs/a-long-string-in-a-float-field-panics.md)
- [A longer file can't finish a killed import whose rows have equal times](bugs/a-longer-file-cannot-finish-a-killed-import.md)
- [A machine that goes back with its memory is trusted, though a peer has heard it since](bugs/a-machine-goes-back-with-its-memory.md)
- [A machine that was frozen with its clock answered stale](bugs/a-frozen-clock-answers-stale.md)
- [A map in a Protobuf schema stops the stream, or selects the wrong message](bugs/a-protobuf-map-hides-its-message.md)
- [A mark that is applied after its roll call has ended makes the node panic](bugs/a-late-mark-panics-a-roll-call.md)
- [A merchant's sale loses its events](bugs/a-merchants-sale-loses-its-events.md)
- [A minority of wrong clocks was trusted while other nodes were down](bugs/a-minority-of-wrong-clocks-is-trusted.md)
- [A mirror counts a duplicate again if its time is later than the first try's](bugs/a-mirror-counts-a-duplicate-again.md)
- [A mistaken recovery stops the healthy majority](bugs/a-mistaken-recovery-stops-the-healthy-majority.md)
- [A move to a mirror reads from before the stream's start](bugs/a-mirror-is-read-from-before-the-start.md)
- [A move to memory split a busy entity's groups](bugs/a-move-to-memory-split-a-busy-entitys-groups.md)
- [A moved shard holds a node after its time was set back](bugs/a-moved-shard-holds-a-node-after-a-set-back.md)
- [A name's dead address fails every call](bugs/a-names-dead-address-fails-every-call.md)
- [A negative key that a spreadsheet has rounded is accepted](bugs/a-rounded-negative-key-is-accepted.md)
- [A nested name rejects an event that doesn't need that field](bugs/a-namesake-rejects-an-event-that-needs-no-such-field.md)
- [A new Avro stream passes the check of spellings if its first record has no date](bugs/a-first-null-date-passes-the-spelling-check.md)
- [A new `require` makes a repair drop events that were saved before it](bugs/a-new-require-drops-saved-events-from-a-repair.md)
- [A new column took a field over, and an unset field hid its successor](bugs/a-new-column-took-a-field-over.md)
- [A new entity type misses the events of a sender that lags](bugs/a-new-type-misses-events.md)
- [A new object skips events that were removed and imported again](bugs/a-new-object-skips-events-that-come-again.md)
- [A new primary stops counting an event whose retry has the next schema](bugs/a-refused-retry-uncounts-its-event.md)
- [A new primary's flag ends before earlier attempts are back](bugs/burst-flag-ends-too-early.md)
- [A new sender's pending events vanish with no mark](bugs/a-new-senders-pending-events-vanish.md)
- [A new stream can undo an erasure from before version 5](bugs/a-new-stream-undoes-an-old-erasure.md)
- [A new stream skips a whole partition](bugs/a-new-stream-skips-a-partition.md)
- [A new token is refused for good, and a revoked one is honoured with no word](bugs/a-change-of-tokens-returns-before-the-nodes-have-it.md)
- [A node counts as slow for good once it shares no shard](bugs/a-former-partner-stays-slow.md)
- [A node drops log once it has over 8 MiB to archive](bugs/a-backlog-over-one-segment-is-dropped.md)
- [A node of the last release doesn't learn that it was given up](bugs/an-old-node-does-not-learn-that-it-was-given-up.md)
- [A node that a test had paused still answered](bugs/a-paused-node-still-answers.md)
- [A node that can send no large packets keeps getting its shards back](bugs/a-node-that-sends-no-large-packets-keeps-returning.md)
- [A node that dies takes the attempts that only it had counted along](bugs/a-node-takes-its-unknown-attempts-along.md)
- [A node that is cut off answers HTTP checks with no flag](bugs/a-cut-off-node-answers-unflagged.md)
- [A node that is shut out calls a new client's events invalid](bugs/a-shut-out-node-calls-events-invalid.md)
- [A node that was frozen with its clocks revived a replaced region](bugs/a-frozen-node-revives-a-replaced-region.md)
- [A node whose log was not read kept a restarted peer out](bugs/a-stalled-log-keeps-a-restarted-peer-out.md)
- [A node whose memory or disk is full never catches up](bugs/a-full-node-never-catches-up.md)
- [A node with a wrong clock marked a debt at once, or dropped it](bugs/a-wrong-clock-misdates-a-debt.md)
- [A node without new connections keeps its primaries](bugs/a-node-without-new-connections-keeps-its-primaries.md)
- [A node's stall failed a big merchant's check as `hot_key`](bugs/a-stall-fails-a-merchant-as-a-hot-key.md)
- [A null parent flags all entities after a rename](bugs/a-null-parent-after-a-rename-flags-all-entities.md)
- [A partial check stops at a node that is cut off](bugs/a-partial-check-stops-at-a-cut-off-node.md)
- [A partial check that times out between two schemas says pending](bugs/a-check-between-schemas-says-pending.md)
- [A partitioned export lost the key in its folders](bugs/a-partitioned-export-lost-the-key-in-its-folders.md)
- [A passing read error made a node delete its copies](bugs/a-read-error-deletes-a-copy.md)
- [A path that loses large packets passes for a forgotten connection](bugs/lost-large-packets-pass-for-a-forgotten-connection.md)
- [A pause of moves stops a recovery](bugs/a-pause-stops-a-recovery.md)
- [A pending event ends rejected, with no log line or flag](bugs/pending-event-ends-rejected.md)
- [A pending event loses its room in the client at a change of the schema](bugs/a-pending-event-loses-its-room-at-a-schema-change.md)
- [A pending first sighting bridged a pause](bugs/a-pending-first-sighting-bridges-a-pause.md)
- [A plain retry can get `unknown`](bugs/a-plain-retry-gets-unknown.md)
- [A planned restart during moves flags shards for 40 s](bugs/a-restart-during-moves-flags-shards.md)
- [A planned stop can flag a few answers](bugs/a-planned-stop-can-flag-a-few-answers.md)
- [A planned switch stopped a client's datagrams for a minute](bugs/a-switch-stops-datagrams-for-a-minute.md)
- [A prefetch races with the growth of the pool](bugs/a-prefetch-races-with-the-pools-growth.md)
- [A primary that forgets its tail has the holders drop theirs](bugs/a-primary-that-forgets-its-tail-has-the-holders-drop-theirs.md)
- [A primary that gets no large packets keeps its shards](bugs/a-primary-that-gets-no-large-packets-stays.md)
- [A primary that only its callers can't reach takes no writes](bugs/a-primary-cut-off-from-its-callers.md)
- [A primary that returned after 13 minutes marked cards whose attempts were saved](bugs/a-long-absence-marks-saved-attempts.md)
- [A primary that was cut off forgets the attempts of a dead sender](bugs/a-cut-off-primary-forgets-counted-events.md)
- [A primary whose disk has no inodes stops its shards at the next schema change](bugs/a-primary-without-inodes-stops-its-shards.md)
- [A primary with a stalled disk keeps turning its annex off](bugs/a-primary-with-a-stalled-disk-keeps-turning-its-annex-off.md)
- [A primary's answer can lack `refusing_writes` while memory is short](bugs/a-primary-briefly-lacks-refusing-writes.md)
- [A producer renames a field, and sums stop growing](bugs/a-producer-renames-a-field.md)
- [A promoted region shares its consumer group with the replaced one](bugs/two-regions-share-a-consumer-group.md)
- [A promoted standby wrote to the old archive, with the retired key](bugs/a-promoted-standby-keeps-the-old-archive.md)
- [A promotion didn't ask a standby that had never given a lease](bugs/a-standby-without-a-lease-is-not-asked.md)
- [A promotion from a copy of the archive left two regions serving](bugs/a-promotion-from-a-copy-leaves-two-regions.md)
- [A promotion or a backup forgets an open roll call](bugs/a-promotion-or-a-backup-forgets-an-open-roll-call.md)
- [A promotion that failed early left its claim, unseen](bugs/a-failed-promotion-leaves-its-claim.md)
- [A promotion without the archive had only a part of an erasure](bugs/a-promotion-without-the-archive-has-part-of-an-erasure.md)
- [A proto2 default was a key that all guests shared](bugs/a-proto2-default-was-a-shared-key.md)
- [A quick restart fails more checks than a kill](bugs/a-quick-restart-fails-checks.md)
- [A quiet gateway is stranded when all nodes are replaced](bugs/a-quiet-gateway-is-stranded-when-all-nodes-are-replaced.md)
- [A quiet partition skips new records after a truncation](bugs/a-quiet-partition-misses-a-truncation.md)
- [A quiet sender misses the switch to rules 6](bugs/a-quiet-sender-misses-the-switch-of-rules.md)
- [A quiet socket keeps dead senders on the rosters](bugs/a-quiet-socket-keeps-dead-senders.md)
- [A quorum's answer hides a rollback](bugs/a-quorum-hides-a-rollback.md)
- [A quote in a database's tab-separated text swallows rows](bugs/a-quote-between-tabs-swallows-rows.md)
- [A reader keeps an old named check or `keep` for 30 s](bugs/a-reader-keeps-an-old-schema.md)
- [A rebuild that waited for room stopped a drain](bugs/a-waiting-rebuild-stops-a-drain.md)
- [A rebuild waits although it fits](bugs/a-rebuild-waits-although-it-fits.md)
- [A record is read as another message, or with another context's schema](bugs/a-record-is-read-with-another-schema.md)
- [A record is read with an older version of an imported schema](bugs/an-older-import-hides-a-field.md)
- [A record that was checked late missed its alert](bugs/a-late-record-missed-its-alert.md)
- [A record whose ID returns gets no alert, and with alerts every update looks like a return](bugs/a-returning-id-gets-no-alert.md)
- [A record's key passed for the primary key](bugs/a-records-key-passed-for-the-primary-key.md)
- [A record's old timestamp hides its dead letter](bugs/an-old-timestamp-hides-dead-letters.md)
- [A record's timestamp was accepted as the time of unwrapped, CloudEvents and Maxwell changes](bugs/a-records-timestamp-doubles-unwrapped-changes.md)
- [A recovery beside a silent archive revives a token](bugs/a-recovery-beside-a-silent-archive-revives-a-token.md)
- [A recovery discards acknowledged events that the archive has](bugs/a-recovery-replays-no-archive.md)
- [A recovery discards what the archive has](bugs/a-recovery-discards-what-the-archive-has.md)
- [A recovery from a paused primary understates its loss](bugs/a-recovery-after-a-pause-understates-its-loss.md)
- [A recovery revives a token whose revocation the archive has](bugs/a-recovery-revives-an-archived-revocation.md)
- [A recovery waits for the lost nodes' clocks](bugs/a-recovery-waits-for-the-lost-nodes-clocks.md)
- [A recovery went on before callers could have heard of it](bugs/a-recovery-outruns-its-news.md)
- [A refused flood is saved once it has ended](bugs/a-refused-flood-lands-later.md)
- [A region renews its lease only through one node's path to the archive](bugs/one-nodes-path-renews-the-lease.md)
- [A region without its lease still gave backups](bugs/a-replaced-region-still-gives-backups.md)
- [A reinstated node elects an unbarred peer, which answers short](bugs/a-reinstated-node-elects-an-unbarred-peer.md)
- [A reinstatement misses older snapshots](bugs/a-reinstatement-misses-older-snapshots.md)
- [A relayed annex filled its receiver's heap](bugs/a-relayed-annex-fills-the-heap.md)
- [A release and a promotion that raced could both give up](bugs/a-release-and-a-promotion-both-give-up.md)
- [A release could leave a region sealed for good](bugs/a-release-leaves-a-region-sealed-for-good.md)
- [A release missed a seal that the catalog had lost](bugs/a-release-misses-a-seal-that-the-catalog-lost.md)
- [A removal waits for another silent node](bugs/a-removal-waits-for-another-silent-node.md)
- [A rename goes unnoticed beside a `oneof`, an envelope, a mark or its old name](bugs/another-column-stands-in-for-a-renamed-one.md)
- [A rename goes unnoticed for a mapped column or a name of two letters](bugs/some-renames-look-like-nothing.md)
- [A rename is unnoticed if the old column stays as a null](bugs/a-rename-that-leaves-a-null-is-unnoticed.md)
- [A renamed field is missed for a multiple of 10,000 records](bugs/a-rename-is-missed-past-its-bound.md)
- [A renamed field silences alerts](bugs/a-renamed-field-silences-alerts.md)
- [A renamed key, or a renamed field of a sequence, leaves answers complete](bugs/a-rename-leaves-some-objects-complete.md)
- [A renewal used the authority that had been replaced](bugs/a-renewal-uses-the-replaced-authority.md)
- [A repair and a second fill took partial exports of filled events](bugs/events-that-a-fill-had-brought-were-not-counted.md)
- [A repair crashes on rows of erased entities](bugs/a-repair-crashes-on-erased-rows.md)
- [A repair drops a later event from an erased entity's longer keys](bugs/a-repair-drops-a-later-event-from-longer-keys.md)
- [A repair ends the marks of dead letters without a count](bugs/a-repair-ends-marks-without-a-count.md)
- [A repair keeps the first sighting of an event that it removes](bugs/a-repair-keeps-a-removed-first-sighting.md)
- [A repair left a wrong row trusted](bugs/a-repair-left-a-wrong-row-trusted.md)
- [A repair lost the erased events of a key that had returned](bugs/a-repair-loses-a-returned-keys-erased-events.md)
- [A repair of one entity doesn't end the doubt of an expired given-up event](bugs/an-entitys-repair-leaves-an-expired-marks-doubt.md)
- [A repair or a fill takes a payee's later events for erased ones](bugs/a-job-takes-a-payees-later-events.md)
- [A repair prints its own command for ever](bugs/a-repair-advises-itself.md)
- [A repair rebuilds a run of sightings across a removed event](bugs/a-repair-rebuilds-a-run-across-a-removed-event.md)
- [A repair refuses the database's count if a row has no key](bugs/a-stated-count-is-refused-for-a-keyless-row.md)
- [A repair removes an import that lands beside it](bugs/a-repair-removes-an-import.md)
- [A repair renewed the doubt that it settled](bugs/a-repair-renews-the-doubt-that-it-settles.md)
- [A repair skips saved events whose rows a later field makes ambiguous](bugs/a-new-field-makes-saved-events-ambiguous.md)
- [A repair skips saved events whose value doesn't fit a field that was declared later](bugs/a-new-fields-type-drops-saved-events-from-a-repair.md)
- [A repair takes a file that lacks a column](bugs/a-repair-takes-a-file-without-a-column.md)
- [A repair takes a file that lacks rows](bugs/a-repair-takes-a-short-file.md)
- [A repair that removes a lingering row flags other first sightings, and doesn't say so](bugs/a-repair-of-a-lingering-row-flags-other-members.md)
- [A repair was refused soon after a type was dropped and added again](bugs/a-readded-type-blocks-a-repair.md)
- [A repair with other times doubled payments](bugs/a-repair-with-other-times-doubled-payments.md)
- [A repeat joins one erasure's fields to another's time](bugs/a-repeat-joins-one-erasures-fields-to-anothers-time.md)
- [A repeated `--disjoint` import doubled its rows after a restore](bugs/a-repeated-disjoint-import-doubled-after-a-restore.md)
- [A repeated erasure ignores its reach if its time was repeated already](bugs/a-second-repeat-ignores-its-reach.md)
- [A repeated erasure misses longer keys, if it first ran during the backup](bugs/a-repeat-misses-longer-keys-after-a-backup-beside-it.md)
- [A repeated erasure removes the key's later events](bugs/a-repeated-erasure-removes-later-events.md)
- [A replaced Protobuf enum, or a field that the schema lacks, goes unnoticed](bugs/a-replaced-protobuf-enum-is-unnoticed.md)
- [A replaced node serves again after a restart](bugs/a-replaced-node-serves-after-a-restart.md)
- [A replay lists a reduction that has all its rows as incomplete](bugs/replay-lists-a-settled-reduction.md)
- [A replay remembered IDs that the cluster had forgotten](bugs/a-replay-remembered-forgotten-ids.md)
- [A replay saved what a stream had rejected as too early](bugs/a-replay-saved-what-a-stream-rejected.md)
- [A replay's label took its column from a field](bugs/a-label-took-its-column-from-a-field.md)
- [A request's body with a null `timeout_ms` can't be imported](bugs/a-request-with-a-null-timeout-is-no-file.md)
- [A required key is renamed, and every card answers 0](bugs/a-run-of-records-with-null-keys-is-unflagged.md)
- [A rescued event counted twice if it was sent again just within the ten minutes](bugs/a-rescued-events-id-expires-early.md)
- [A resend counts twice if the time is `kafka:timestamp`](bugs/a-records-timestamp-doubles-a-resend.md)
- [A resent check that also has `exclude_event` counts too few](bugs/a-resent-check-with-exclude-event-counts-too-few.md)
- [A resent check's event was rejected as too late, and counted](bugs/a-resend-is-called-too-late-and-counts.md)
- [A reset in the middle of a body crashes a gateway](bugs/a-reset-in-a-body-crashes-a-gateway.md)
- [A restart hides a rollback from the archive](bugs/a-restart-hides-a-rollback-from-the-archive.md)
- [A restart of all nodes wrote an erased key to the archive again](bugs/a-restart-archives-an-erased-key-again.md)
- [A restart or a schema change stops a young consumer whose `--rename` is right](bugs/a-restart-stops-a-young-consumer.md)
- [A restarted node flagged a sealed switch](bugs/a-restarted-node-flags-a-sealed-switch.md)
- [A restarted node never merged again once its last object had left the disk](bugs/a-restarted-node-never-merges-again.md)
- [A restore across a gap in the archived log served an erased key](bugs/a-restore-across-a-gap-serves-an-erased-key.md)
- [A restore can't repeat an erasure whose type or check was dropped since](bugs/a-restore-cannot-repeat-an-erasure-after-a-drop.md)
- [A restore forgot what an unfinished promotion owed](bugs/a-restore-forgets-what-a-promotion-owes.md)
- [A restore loses a first sighting, and the answer is complete](bugs/a-restore-loses-a-first-sighting.md)
- [A restore missed that the archive had lost what a promotion owed](bugs/a-restore-misses-what-a-promotion-owed.md)
- [A restore onto nodes of the last release fails with "malformed command"](bugs/a-restore-onto-older-nodes-says-malformed-command.md)
- [A restore or a promotion brings erased entities back](bugs/a-restore-brings-erased-entities-back.md)
- [A restore revokes the first admin token although it could not print the next](bugs/a-restore-revokes-the-admin-token-without-handing-over-the-next.md)
- [A restore skipped the erasure of a later type, and said that it had repeated it](bugs/a-restore-skips-the-erasure-of-a-later-type.md)
- [A restore to a moment after a promotion reads the replaced region](bugs/a-restore-reads-the-replaced-region.md)
- [A restore's gap closes without the events whose records have become invalid](bugs/a-restores-gap-closes-without-invalid-records.md)
- [A restored backup served erased keys, and a vouch passed a part of an erasure](bugs/a-restored-backup-serves-erased-keys.md)
- [A retirement, or a start before retention, left short answers complete](bugs/short-answers-after-a-retirement-or-a-start.md)
- [A retry gets `id_conflict` after its schema was overruled](bugs/a-retry-conflicts-after-its-schema-was-overruled.md)
- [A retry omits the batch that was lost](bugs/a-retry-omits-the-lost-batch.md)
- [A retry with a later time counted twice beside a repair or a new type's fill](bugs/a-retry-after-a-repair-or-a-fill-counts-twice.md)
- [A retry with a later time is its own previous login](bugs/retry-is-its-own-previous-login.md)
- [A returning erased member was listed twice](bugs/a-returning-erased-member-was-listed-twice.md)
- [A returning node outgrows its memory, and then stops all writes](bugs/a-returning-node-outgrows-its-memory.md)
- [A returning node refuses its busiest keys' events](bugs/a-returning-node-refuses-its-busiest-keys.md)
- [A returning outcome is dropped if its entity never had the earlier ID](bugs/a-return-without-an-earlier-id-is-dropped.md)
- [A revocation hides that the archive lacks it](bugs/a-revocation-hides-that-the-archive-lacks-it.md)
- [A revoked token can flag answers for two minutes](bugs/a-revoked-token-can-flag-answers.md)
- [A revoked token worked again, after a restore or a late copy of its creation](bugs/revoked-tokens-return.md)
- [A revoked token works after a promotion, can be added again, or still locates](bugs/a-promotion-revives-a-revoked-token.md)
- [A rewind left a shard's mark in the future](bugs/a-rewind-left-a-mark-in-the-future.md)
- [A rewind left tables and refunds wrong and trusted](bugs/a-rewind-left-tables-and-refunds-trusted.md)
- [A roll call whose datagram is lost is never repeated](bugs/a-lost-roll-call-is-never-repeated.md)
- [A rollback creates an empty cluster on lost volumes](bugs/a-rollback-creates-an-empty-cluster.md)
- [A rollback of the catalog alone revives a token](bugs/a-rollback-of-the-catalog-alone-revives-a-token.md)
- [A rollback past a recovery is trusted](bugs/a-rollback-past-a-recovery-is-trusted.md)
- [A rolling restart in an outage reset the archive's age](bugs/restarts-in-an-outage-reset-the-archives-age.md)
- [A rolling upgrade makes cards incomplete for the events of failed checks](bugs/an-upgrade-marks-the-events-of-failed-checks.md)
- [A row that an import left out is later called already saved](bugs/a-row-left-out-is-already-saved.md)
- [A row that met `delete` was set](bugs/a-row-that-met-delete-was-set.md)
- [A row that returned within one batch stayed deleted](bugs/a-row-that-returned-in-one-batch-stayed-deleted.md)
- [A row with a corrected time counts twice, once its ID is forgotten](bugs/a-row-with-a-corrected-time-counts-twice.md)
- [A row's changes applied by their times, and not by the database's log](bugs/a-rows-changes-applied-by-their-times.md)
- [A run of dead letters from a fast producer leaves answers complete](bugs/a-fast-producers-dead-letters-are-unflagged.md)
- [A run of events without an optional field flags a healthy stream for its whole past](bugs/an-optional-field-flags-a-healthy-stream.md)
- [A run of records with a placeholder for their time flags nothing](bugs/a-run-with-a-placeholder-time-flags-nothing.md)
- [A running consumer leaves a live cluster for another at one of its addresses](bugs/a-consumer-leaves-its-cluster-for-another.md)
- [A running consumer never fed a new entity type](bugs/consumer-passes-records-under-an-old-schema.md)
- [A running mirror's own lag is not flagged](bugs/a-running-mirrors-lag-is-unflagged.md)
- [A sale was refused and flagged while the cluster had room](bugs/a-sale-is-refused-and-flagged-needlessly.md)
- [A schema change drops admitted events](bugs/schema-change-drops-admitted-events.md)
- [A schema change left an erased key in checkpoints](bugs/a-schema-change-leaves-an-erased-key.md)
- [A schema comes from the wrong context, or its deleted reference stalls a stream](bugs/a-schema-comes-from-the-wrong-context.md)
- [A schema file without a version puts back an old rule](bugs/a-file-without-a-version-puts-back-an-old-rule.md)
- [A sealed switch advised a repair of gaps that the old cluster never had](bugs/a-switch-blames-the-old-cluster-for-later-marks.md)
- [A search for deleted records holds a small stream up for 30 s](bugs/a-search-waits-for-deleted-records.md)
- [A second crash within 41 seconds marks shards](bugs/a-second-crash-marks-shards.md)
- [A second promotion of one standby mixes two histories](bugs/a-second-promotion-mixes-two-histories.md)
- [A second repair took a returned key's events from its group](bugs/a-second-repair-takes-a-returned-keys-events.md)
- [A second request for erasure exits with 0, and misses events that are on their way](bugs/a-second-erasure-misses-events-on-their-way.md)
- [A second search misjudges a longer key's bucket](bugs/a-second-search-misjudges-a-longer-keys-bucket.md)
- [A second standby is promoted beside one that was promoted without the archive](bugs/a-promotion-misses-one-without-the-archive.md)
- [A second unclean election goes unnoticed, if no record was read since the first](bugs/a-second-unclean-election-goes-unnoticed.md)
- [A secondary answers by the old rule after `schema apply` has returned](bugs/secondary-uses-the-old-definition.md)
- [A secondary's held read waited for the next heartbeat](bugs/a-secondarys-held-read-waited-for-the-next-heartbeat.md)
- [A sender answers the roll call before it has marked what it gave up](bugs/a-roll-call-is-answered-before-the-marks.md)
- [A set counts members twice at a bucket's edge](bugs/a-set-counts-twice-at-a-buckets-edge.md)
- [A set still found an erased member](bugs/a-set-still-finds-an-erased-member.md)
- [A shadow value makes a later erasure drop an entity of another type](bugs/a-shadow-value-makes-an-erasure-drop-another-entity.md)
- [A shadow value makes a stream's records take turns](bugs/a-shadow-value-makes-alerts-undecided.md)
- [A shadow value with `over` failed the other values with `over`](bugs/a-shadow-hop-fails-the-other-hops.md)
- [A shadow value's silent shard failed the check](bugs/a-shadow-value-failed-a-second-hop.md)
- [A shard forgets to wait for vouch](bugs/a-shard-forgets-to-wait-for-vouch.md)
- [A shard that is recovered empty forgets every erasure, and its repair brings the entities back](bugs/an-empty-shard-forgets-old-erasures.md)
- [A short check fails when a restarted node takes its shards back](bugs/a-check-fails-when-a-restarted-node-takes-over.md)
- [A slow checkpoint keeps erased data for a day](bugs/a-slow-checkpoint-keeps-erased-data.md)
- [A slow reader makes other clients' checks fail](bugs/a-slow-reader-fails-other-checks.md)
- [A small node refused events before any alarm](bugs/a-small-node-refuses-before-any-alarm.md)
- [A snapshot from before a table was added made it complete](bugs/an-old-snapshot-completed-a-new-table.md)
- [A snapshot from the time of a failed fsync is trusted](bugs/a-snapshot-from-a-failed-fsync-is-trusted.md)
- [A snapshot that was cut short removed the rest of a table](bugs/a-cut-snapshot-removed-rows.md)
- [A snapshot's payments counted now, and a new snapshot hid a loss](bugs/a-snapshot-counted-now-or-hid-a-loss.md)
- [A snapshot's rows count as new events if their op is c](bugs/a-snapshot-with-the-op-of-an-insert-counts.md)
- [A snapshot's rows count if their mark is in a header](bugs/a-snapshots-mark-in-a-header-is-missed.md)
- [A snapshot's skipped rows use up the trial of a stream's mapping](bugs/a-snapshot-uses-up-the-trial-of-a-mapping.md)
- [A sound stream stops at a new column, after a move, or when its token expires](bugs/a-sound-stream-stops.md)
- [A spin lock froze a whole node](bugs/spin-lock-freezes-a-node.md)
- [A stale schema file removes another team's check](bugs/a-stale-schema-file-removes-a-check.md)
- [A stall sheds events whose callers would have waited](bugs/a-stall-sheds-events-that-could-wait.md)
- [A stand-in forgets each attempt after 5 s](bugs/stand-in-forgets-a-burst.md)
- [A stand-in waits for a pledge in vain](bugs/a-stand-in-waits-for-a-pledge-in-vain.md)
- [A standby can't be promoted while it reloads a shard](bugs/a-reloading-standby-cannot-be-promoted.md)
- [A standby joins two histories](bugs/a-standby-joins-two-histories.md)
- [A standby marks nothing when a new require refuses its events](bugs/a-standby-marks-nothing-after-a-new-require.md)
- [A standby on its node's machine dies with it](bugs/a-standby-shares-its-nodes-machine.md)
- [A standby that a passing burst had filled stayed full](bugs/a-filled-standby-stays-full.md)
- [A standby that returned from an outage trusted old seals](bugs/a-returning-standby-trusts-old-seals.md)
- [A standby that stops takes events with it](bugs/stopping-standby-takes-events-with-it.md)
- [A standby's status stayed green after `lately standby` had stopped](bugs/a-standbys-status-misses-a-stopped-follower.md)
- [A stop beside a broken link is called safe](bugs/safe-to-stop-beside-a-broken-link.md)
- [A stopping node races with its own status](bugs/a-stopping-node-races-with-its-status.md)
- [A store that keeps old versions without markers raises no alarm](bugs/old-versions-without-markers-raise-no-alarm.md)
- [A store's caches and versions break two promises](bugs/a-stores-caches-and-versions-break-promises.md)
- [A stream drops different events as duplicates if they lack a column of `--id-from`](bugs/a-stream-accepts-an-id-that-lacks-a-part.md)
- [A stream looks current while its broker hides acknowledged records](bugs/hidden-records-leave-a-stream-current.md)
- [A stream saves events that are over 5 minutes late](bugs/a-stream-saves-late-events.md)
- [A stream stays with a deposed leader](bugs/a-stream-stays-with-a-deposed-leader.md)
- [A stream's IDs fill the nodes, and end all writes](bugs/a-streams-ids-fill-the-nodes.md)
- [A stream's backlog brought an erased key into a field that a check had given since](bugs/a-backlog-brings-an-erased-key-into-a-later-place.md)
- [A stream's short backlog loses a first sighting](bugs/a-short-backlog-loses-a-first-sighting.md)
- [A successor calls an unlisted sender's event pending](bugs/a-successor-calls-an-unlisted-senders-event-pending.md)
- [A surge's worst second answered almost nothing](bugs/a-surge-outlasts-its-limit.md)
- [A switch ended a restore's wait for its erasures](bugs/a-switch-ended-a-restores-wait-for-erasures.md)
- [A table of unwrapped change records passes without its `__op`](bugs/a-table-of-changes-passes-without-its-op.md)
- [A table was called complete without a whole load](bugs/a-table-was-called-complete-without-a-whole-load.md)
- [A test races with the late read that it imitates](bugs/a-test-races-with-the-read-that-it-imitates.md)
- [A time field as a key or a member makes its whole check vanish](bugs/a-time-key-or-member-hides-its-check.md)
- [A time field had to have the format of the event's time](bugs/a-time-field-needed-the-format-of-the-time.md)
- [A token that was just added is refused](bugs/a-new-token-is-refused-for-a-moment.md)
- [A tombstone or a database's delete left a table's row](bugs/deletions-left-stale-rows.md)
- [A top-up counted a lost retry twice](bugs/a-top-up-counts-a-lost-retry-twice.md)
- [A top-up counted a retry twice](bugs/a-top-up-counts-a-retry-twice.md)
- [A top-up doubles a lost retry if its gap is marked late](bugs/a-late-mark-lets-a-top-up-double-a-retry.md)
- [A top-up ended a gap that it had not filled](bugs/a-top-up-ends-a-gap-that-it-did-not-fill.md)
- [A top-up took a returning ID for a resend](bugs/a-top-up-takes-a-returning-id-for-a-resend.md)
- [A topic of change records left a table's rows stale](bugs/skipped-changes-left-stale-rows.md)
- [A true export is refused beside a cut bucket](bugs/a-true-export-is-refused-beside-a-cut-bucket.md)
- [A true repair leaves answers incomplete](bugs/a-true-repair-leaves-answers-incomplete.md)
- [A trusted count lacks its own event](bugs/a-trusted-count-lacks-its-own-event.md)
- [A type that is added again brings an erased key into a backup](bugs/a-type-that-is-added-again-brings-an-erased-key-into-a-backup.md)
- [A type that is added again with another key inherits its erasures](bugs/a-type-with-a-new-key-inherits-erasures.md)
- [A value had two spellings, in Debezium's stream and in an export](bugs/a-value-had-two-spellings-in-a-stream-and-an-export.md)
- [A value that moves from a `--rename`d column to the field's own name is lost](bugs/a-renamed-null-hides-a-move-to-the-fields-name.md)
- [A very slow node keeps its primaries, or gets them back every 5 seconds](bugs/a-very-slow-node-keeps-its-primaries.md)
- [A vouch closes a restore's gap without a stream that is newer than the backup](bugs/a-vouch-closes-a-gap-without-a-newer-stream.md)
- [A vouch hides what a restore or a recovery has undone](bugs/a-vouch-hides-what-a-restore-has-undone.md)
- [A write that outwaited another primary was a duplicate](bugs/a-write-that-outwaits-a-primary-is-a-duplicate.md)
- [A zone that fails during a move stops shards](bugs/a-zone-that-fails-during-a-move-stops-shards.md)
- [Aborted transactions stall a stream under a quota](bugs/a-quota-stalls-a-stream-with-aborted-records.md)
- [Adding a table changed what `seen` counts](bugs/adding-a-table-changed-seen.md)
- [After `remember_ids` was raised, an export with rounded times counted twice](bugs/raising-remember-ids-hides-rounded-times.md)
- [After a change of fields, a changed event is a `duplicate`](bugs/a-changed-event-is-a-duplicate.md)
- [After a field is declared again with another type, a stream's true copy of an event gets `id_conflict`](bugs/a-redeclared-field-makes-a-streams-copy-conflict.md)
- [After a field is declared, the retry of a saved event is `rejected`, though it counts](bugs/a-retry-is-rejected-after-a-new-field.md)
- [After a flood, the cluster stays down](bugs/a-flood-outlasts-itself.md)
- [After a move to a copy, the archive had a hole and counted as current](bugs/a-copied-archive-counts-as-current.md)
- [After a new entity type, a retry gets `saved` or `too_late`](bugs/a-retry-is-saved-again-after-a-new-type.md)
- [After a power cut, checks without an event were trusted until the shard was marked](bugs/answers-are-trusted-between-a-power-cut-and-its-mark.md)
- [After a recovery, a client saves values in the wrong objects](bugs/a-recovery-reuses-a-version-of-the-schema.md)
- [After a recovery, secondaries flag every answer until a check saves after](bugs/a-recovery-leaves-secondaries-flagging.md)
- [After a restart, a record of an unknown schema holds a stream up for minutes](bugs/a-search-asks-again-for-every-missing-schema.md)
- [After a restore, a gateway stranded some callers](bugs/gateway-strands-callers.md)
- [After a restore, a repeated erasure lets events that were stamped ahead come back](bugs/a-repeated-erasure-revives-events-stamped-ahead.md)
- [After a schema change, an event with a long string conflicts with itself](bugs/a-long-string-conflicts-with-itself.md)
- [After a second recovery, the archive restores only the abandoned one, and counts as current](bugs/an-archive-keeps-the-abandoned-recovery.md)
- [After a short stall, a busy merchant could look like a bot by chance](bugs/a-busy-merchant-looks-like-a-bot-by-chance.md)
- [After a slow restore, early windows are complete](bugs/a-slow-restore-calls-windows-complete.md)
- [After an interrupted promotion, the standby takes nothing more, and reports no lag](bugs/an-interrupted-promotion-freezes-the-standby.md)
- [After an outage, a busy shard's checks wait half of their timeout for good](bugs/a-shards-queue-outlasts-its-outage.md)
- [After an upgrade, a node that was given up loses its events with no flag](bugs/an-upgrade-voids-a-given-up-nodes-events-unflagged.md)
- [After an upgrade, no mapping counts the unwrapped changes that have only their record's time](bugs/unwrapped-changes-in-a-topic-are-left-without-a-time.md)
- [After one failure, writes waited for a secondary to load its whole state](bugs/writes-wait-for-a-load.md)
- [After the archive has moved, the loss of the standby alone stops the region](bugs/a-moved-archive-renews-no-lease.md)
- [After the upgrade, a disjoint file is refused for having an earlier one's size and period](bugs/a-disjoint-file-of-the-same-size-is-refused.md)
- [After two recoveries in a row, a client is answered from the wrong object](bugs/two-recoveries-in-a-row-reuse-an-objects-id.md)
- [After wrong clocks and `recover`, retries counted twice, good events were rejected, and erased keys stayed on disk](bugs/what-wrong-clocks-leave-behind.md)
- [After wrong clocks are set right, the archive stays in the future](bugs/an-archive-stays-in-the-future.md)
- [All of a card's payments are dead letters, and it answers 0](bugs/scattered-dead-letters-leave-a-card-complete.md)
- [All of a card's payments are late records, and it answers 0](bugs/scattered-late-records-leave-a-card-complete.md)
- [All streams shared one "forgotten" time](bugs/streams-share-one-forgotten-time.md)
- [An `expr` searched and cut a long string's abbreviation as if it were the whole](bugs/an-expr-searches-an-abbreviation.md)
- [An `extend` token changes what served values answer](bugs/an-extend-token-changes-served-values.md)
- [An `until` past `keep` gives no items, or saves a refused check's event](bugs/until-past-keep.md)
- [An address that came as a number counted for no network](bugs/an-address-as-a-number-counted-for-no-network.md)
- [An alarm gives a Python check another card's answers](bugs/an-alarm-gives-a-python-check-another-cards-answers.md)
- [An alert lacked a table's row that had expired since its event](bugs/an-alert-lacked-an-expired-row.md)
- [An alert over a list misses an earlier record of its partition](bugs/an-alert-over-a-list-misses-its-partitions-records.md)
- [An annex left no room for the load that would end it](bugs/an-annex-leaves-no-room-for-the-load.md)
- [An archive can't be restored or followed across a change of the rules](bugs/an-archive-does-not-survive-a-change-of-rules.md)
- [An archive can't be restored, while the status calls it current](bugs/an-unrestorable-archive-looks-current.md)
- [An archive that appears late hides a rollback](bugs/a-late-mount-hides-a-rollback.md)
- [An edit of the log of decisions loses the later lines](bugs/an-edit-of-the-decision-log-loses-later-lines.md)
- [An empty batch kept a Python or Java client from ever following a restore](bugs/an-empty-batch-bars-a-restore.md)
- [An empty member gets the size of the whole set](bugs/an-empty-member-counts-the-set.md)
- [An empty node follows one that was given up](bugs/an-empty-node-follows-one-that-was-given-up.md)
- [An empty value or the key `null` stops a stream after an upgrade](bugs/an-empty-value-or-a-null-key-stops-a-stream.md)
- [An entity's repair clears a given-up event's mark from a file that lacks a column](bugs/an-entitys-repair-takes-a-file-without-a-column.md)
- [An entry that panicked killed each copy again at every start](bugs/an-entry-that-panics-keeps-a-cluster-down.md)
- [An erased key came back with its field](bugs/an-erased-key-came-back-with-its-field.md)
- [An erased key comes back into other entities](bugs/an-erased-key-comes-back.md)
- [An erased key of two fields stayed in other entities' sequences](bugs/a-key-of-two-fields-stays-in-items.md)
- [An erased key stayed in a checkpoint, and went into later backups](bugs/an-erased-key-stays-in-a-checkpoint.md)
- [An erased key stayed in a set of a list's elements](bugs/an-erased-key-stayed-in-a-set-of-a-list.md)
- [An erased member floods other entities' lists](bugs/an-erased-member-floods-a-list.md)
- [An erasure during a restore is acknowledged, and undone](bugs/an-erasure-during-a-restore-is-undone.md)
- [An erasure leaves the key behind](bugs/an-erasure-leaves-the-key-behind.md)
- [An erasure lowered a large set's count twice](bugs/an-erasure-lowers-a-sets-count-twice.md)
- [An erasure of many keys in long sequences took minutes](bugs/a-large-erasure-takes-minutes.md)
- [An erasure that began by a wrong clock never ends](bugs/an-erasure-that-began-by-a-wrong-clock-never-ends.md)
- [An erasure that waited for its cutoff missed a recovery](bugs/an-erasure-misses-a-recovery.md)
- [An erasure through the API has no time to repeat, and the manual's stand-in loses events](bugs/an-api-erasure-has-no-time-to-repeat.md)
- [An erasure's search takes later events from other entities, unflagged](bugs/an-erasures-search-takes-later-events.md)
- [An established Avro stream gives a date a second key](bugs/an-established-stream-splits-a-date.md)
- [An event given up after a new require is never marked](bugs/give-up-after-new-require.md)
- [An event is called `rejected`, and counts](bugs/a-rejected-event-counts.md)
- [An event rejected as erased later gets duplicate](bugs/erased-rejection-keeps-its-id.md)
- [An event that is stamped ahead bridges a pause of over `keep`](bugs/an-early-event-bridges-a-pause.md)
- [An event that only an excluding question brought ends with no mark](bugs/an-excluded-event-ends-unmarked.md)
- [An event that was sent once gets `duplicate`](bugs/a-first-send-gets-duplicate.md)
- [An event's only call got `duplicate` after a switch](bugs/a-first-try-is-a-duplicate-after-a-switch.md)
- [An export whose addresses couldn't be read counted for no network](bugs/an-export-gave-no-derived-key.md)
- [An idle consumer counts as traffic](bugs/an-idle-consumer-counts-as-traffic.md)
- [An idle node refuses a legal batch every time](bugs/a-legal-batch-is-always-overloaded.md)
- [An import drops a longer key's event within a repeat's reach, without a flag](bugs/an-import-drops-a-longer-keys-event-within-the-reach.md)
- [An import goes on while live events are given up](bugs/an-import-goes-on-while-events-are-given-up.md)
- [An import spins beside a stream's backlog](bugs/an-import-spins-beside-a-backlog.md)
- [An import that a new field interrupts can't be finished](bugs/a-new-field-strands-an-import.md)
- [An import that was resumed after a fill doubled a new object, or left out a new type](bugs/an-import-that-is-resumed-after-a-fill-miscounts.md)
- [An import went on through a recovery, and called the lost rows saved](bugs/an-import-goes-on-through-a-recovery.md)
- [An import's flag named a rerun that could not end it](bugs/a-rerun-after-a-dropped-type-leaves-its-flag.md)
- [An interrupted import among a few earlier events can't be run again](bugs/an-import-among-sparse-events-cannot-resume.md)
- [An interrupted import's flag stays after a larger export](bugs/an-interrupted-imports-flag-stays.md)
- [An interrupted repair can be finished with a file that lacks a column](bugs/an-interrupted-repair-ends-without-a-column.md)
- [An invalid card number is written to the log](bugs/an-invalid-value-reaches-the-log.md)
- [An object that is added to a young type misses events that were stamped ahead](bugs/an-object-on-a-young-type-misses-events-stamped-ahead.md)
- [An old mark flags a sequence's last items](bugs/an-old-mark-flags-a-sequences-last-items.md)
- [An old primary's roll call closes a new node's connections](bugs/an-old-primarys-roll-call-closes-a-new-nodes-connections.md)
- [An ordinary debit was skipped as Debezium's delete](bugs/a-debit-was-skipped-as-a-delete.md)
- [An ordinary event was skipped as Maxwell's update](bugs/an-event-was-skipped-as-maxwells-update.md)
- [An ordinary event with `"op": "m"` is skipped as a marker, and answers are complete](bugs/an-ordinary-op-m-is-skipped-as-a-marker.md)
- [An ordinary export is refused for its nulls and an unused column](bugs/an-export-with-an-optional-field-is-refused.md)
- [An outage of the archive hid an erasure's schema](bugs/an-outage-hides-an-erasures-schema.md)
- [An outage of tiered storage stops a current stream](bugs/tiered-storage-stops-a-current-stream.md)
- [An outcome that returns in a later import is dropped](bugs/a-return-in-a-later-import-is-dropped.md)
- [An outcome that returns is dropped with no flag](bugs/an-outcome-that-returns-is-dropped.md)
- [An overloaded check with an event got HTTP 503](bugs/an-overloaded-check-gets-503.md)
- [An unclean election cut unread records with no sign](bugs/an-unclean-election-cuts-unread-records.md)
- [An unclean election loses records that no consumer had seen](bugs/an-unwatched-unclean-election-loses-records.md)
- [An unknown enum number in a list became a member](bugs/an-unknown-enum-in-a-list-was-a-member.md)
- [An unweighted quantile of groups is applied if `of` is an expression](bugs/an-unweighted-quantile-of-groups-is-applied.md)
- [An update counts again if the row before it is only a key and nulls](bugs/a-blank-row-before-counts-an-update-again.md)
- [An update counts if its `__op` header comes with a schema](bugs/a-header-with-its-schema-hides-an-update.md)
- [An update of a row counts again, or its change is dropped](bugs/an-update-counts-again-or-is-dropped.md)
- [An update that clears a row's key stops its stream](bugs/an-update-that-clears-a-key-stops-a-stream.md)
- [An update that lacks a part of its ID is skipped with no flag](bugs/an-update-that-lacks-a-part-of-its-id-is-skipped.md)
- [An upgrade moves copies while older nodes may move them back](bugs/an-upgrade-moves-copies-by-bytes.md)
- [An upgrade refused imports that could bring no key back](bugs/an-upgrade-refuses-harmless-imports.md)
- [An upgrade that goes on after one crash marks whole shards](bugs/an-upgrade-after-one-crash-marks-shards.md)
- [Another cluster at one address fails calls with 401](bugs/another-cluster-answers-401.md)
- [Answers about a hot check's other keys lack its held-back attempts](bugs/a-hot-checks-other-keys-are-unflagged.md)
- [Answers counted events that checks had rejected as too early](bugs/answers-counted-events-that-were-too-early.md)
- [Answers lacked a run of dead letters, and were complete](bugs/answers-lack-dead-letters.md)
- [Answers stayed unsent when two clients' datagrams were mixed](bugs/interleaved-datagrams-strand-answers.md)
- [Any change of the schema broke a running load, and a failed load was unflagged for a minute](bugs/a-schema-change-broke-a-load.md)
- [Attempts that a primary had counted and refused vanished, with no flag](bugs/counted-attempts-vanish-with-their-primary.md)
- [Beside a crash, the resend of a check's event with a long string was `rejected` without `may_count`, and counted](bugs/a-resend-overtakes-a-checks-event.md)
- [Beside a null parent, a column that moves to a shallower place is not noticed](bugs/a-column-moves-beside-a-null-parent.md)
- [Beside an outgrown node, one failure left shards with no primary](bugs/one-failure-beside-an-outgrown-node.md)
- [Buckets that replicated each other left two regions serving](bugs/replicas-of-an-archive-leave-two-regions.md)
- [Callers guess from addresses whether a restore replaces their cluster](bugs/callers-guess-a-restore-from-addresses.md)
- [Callers that wait were held for a millisecond](bugs/callers-that-wait-were-held-for-a-millisecond.md)
- [Callers with a 10 ms timeout keep failing](bugs/short-timeouts-collapse.md)
- [Callers with no token blocked a gateway](bugs/tokenless-callers-block-a-gateway.md)
- [Canal's records are misread](bugs/canal-records-are-misread.md)
- [Canal's rows with a NULL are rejected under the manual's mapping](bugs/canal-rows-with-a-null-are-rejected.md)
- [Capitals hide a change record in a file](bugs/capitals-hide-a-change-record.md)
- [Changes count as events if their mark is wrapped, or is in a folder's name](bugs/a-wrapped-mark-hides-a-change-record.md)
- [Changes of a row count as new events](bugs/changes-count-as-events.md)
- [Checkpoints starve the sweep](bugs/checkpoints-starve-the-sweep.md)
- [Clients and the status page drop flags](bugs/clients-drop-flags.md)
- [Clients of 063c2de get a burst's answers with no flag](bugs/old-clients-lose-the-burst-flag.md)
- [Connections that a firewall has forgotten fail many calls](bugs/forgotten-connections-fail-many-calls.md)
- [Copies differed after `max_members` was lowered](bugs/copies-differ-after-max-members-is-lowered.md)
- [Counted attempts vanish if the copies that know them move](bugs/counted-attempts-vanish-when-copies-move.md)
- [Debezium's CloudEvents ID merges the rows of one MySQL statement](bugs/a-cloudevents-id-merges-the-rows-of-one-statement.md)
- [Debezium's placeholder for an unchanged value is saved as a value](bugs/debeziums-placeholder-is-saved-as-a-value.md)
- [Declaring an object filled skips the marks of other shards](bugs/declaring-an-object-filled-skips-other-shards-marks.md)
- [Deposits that wait for 9 minutes are dropped unmarked](bugs/old-deposits-are-dropped-unmarked.md)
- [DuckDB rounded the fractions of a replay's CSV](bugs/a-replays-csv-hides-its-fractions.md)
- [During an upgrade, one outgrown node stops all events for ever](bugs/an-outgrown-node-stops-a-mixed-cluster.md)
- [Each derived field copies a long string, four times for each check](bugs/long-string-multiplies-in-derived-fields.md)
- [Each import archives the whole catalog](bugs/each-import-archives-the-whole-catalog.md)
- [Erasing a mistyped key said "erased"](bugs/erasing-a-mistyped-key-says-erased.md)
- [Erasing with --now leaves a longer key flagged after a repeat](bugs/erasing-again-leaves-a-longer-key-flagged.md)
- [Escapes stay in keys](bugs/escapes-stay-in-keys.md)
- [Events merge because microseconds are cut from their IDs](bugs/microseconds-are-cut-from-an-id.md)
- [Events overtake every proposal of a large erasure](bugs/events-overtake-every-proposal-of-a-large-erasure.md)
- [Events that are given up are not always marked](bugs/counted-events-vanish-with-their-sender.md)
- [Events that are shaped like change records, and have only `ts_ms`, are refused with no cure](bugs/events-shaped-like-changes-have-no-time.md)
- [Events that were rejected as too early count a few seconds later](bugs/rejected-early-events-count-later.md)
- [Explaining a lack ends the flag of a dead letter with a derived key](bugs/explaining-a-lack-ends-a-dead-letters-flag.md)
- [Explaining a missing row before hides a dropped return](bugs/explaining-the-row-before-hides-a-return.md)
- [Failed entries mark a shard that has saved their events](bugs/failed-entries-mark-a-shard-that-has-saved-them.md)
- [Far fewer than 2,048 given-up events go to the filter](bugs/few-given-up-events-go-to-the-filter.md)
- [Far zones starve an outbox, and four smaller faults of it](bugs/far-zones-starve-an-outbox.md)
- [Feast's history gives incomplete values as plain numbers](bugs/feast-history-has-untrusted-values.md)
- [Fetches of the map delay a client's first new connection](bugs/fetches-of-the-map-delay-the-first-new-connection.md)
- [Files lose rows above a header, and fields](bugs/files-lose-rows-and-fields.md)
- [Finishing an erasure drops a longer key's later events, and says that it kept them](bugs/finishing-an-erasure-drops-a-longer-keys-later-events.md)
- [Finishing or repeating an erasure misjudges the events within its reach](bugs/a-rerun-of-an-erasure-misjudges-its-reach.md)
- [Flattened headers keep their converter's quotes](bugs/flattened-headers-keep-their-quotes.md)
- [For 30 s after an upgrade's switch, nodes use no standby](bugs/no-standby-after-a-switch-of-rules.md)
- [Growing from one node stops writes](bugs/growing-from-one-node-stops-writes.md)
- [Healthy nodes are taken for slow](bugs/healthy-nodes-are-taken-for-slow.md)
- [Honest reruns of an import are refused](bugs/honest-reruns-are-refused.md)
- [Imports and moves make live events fail](bugs/imports-and-moves-fail-live-events.md)
- [Imports brought erased keys back once the blocklists were full](bugs/imports-revive-erased-keys.md)
- [In a backlog, one producer's fast clock harms the others](bugs/a-fast-clock-in-a-backlog.md)
- [In a burst of large answers, `exclude_event` fails on a healthy cluster](bugs/large-answers-lose-exclude-event.md)
- [In a file of unwrapped change records, a changed key counts twice although the records show it](bugs/an-unwrapped-change-of-a-key-counts-twice.md)
- [In a general overload, answers lack the held-back attempts of keys that aren't hot](bugs/held-back-attempts-of-other-keys-are-unflagged.md)
- [Java saved a char as its number](bugs/java-saved-a-char-as-its-number.md)
- [Large answers take a gateway past its 850 MB](bugs/gateway-passes-its-memory-with-large-answers.md)
- [Large posts that compete took a node past its memory](bugs/large-posts-take-a-node-past-its-memory.md)
- [Large posts took a node past its memory bound](bugs/large-posts-pass-the-memory-bound.md)
- [Large reads ignore their timeouts, and a bot's or a batch's fail other checks](bugs/large-reads-ignore-timeouts.md)
- [Large refused attempts vanished when the machines rebooted in turn](bugs/a-large-debt-is-lost-to-reboots-in-turn.md)
- [Legal batches of small records take a consumer past 1 GiB](bugs/large-batches-take-a-consumer-past-its-memory.md)
- [Listing a shard's keys is not audited](bugs/listing-keys-is-not-audited.md)
- [Made-up tokens crowd a gateway that can't connect](bugs/made-up-tokens-crowd-an-unconnected-gateway.md)
- [Merges that fail held up erasures for good](bugs/stuck-merges-hold-up-erasures.md)
- [Moves and restores overfill nodes](bugs/moves-overfill-nodes.md)
- [Needless repairs earned further ones](bugs/needless-repairs-earned-further-ones.md)
- [No flags read R's CSV rightly if it has both Namibia and a missing value](bugs/no-flags-read-an-r-file-rightly.md)
- [No token can run a recovery](bugs/no-token-can-run-a-recovery.md)
- [Nodes that wait to stop go together, or outlast their removal](bugs/nodes-that-wait-to-stop-go-together.md)
- [Nodes that were given up acknowledge events after a vouch](bugs/given-up-nodes-acknowledge-after-a-vouch.md)
- [Nulls become keys, and `NA` becomes a null](bugs/nulls-and-keys-are-confused.md)
- [Objects on disk could all come into memory](bugs/objects-on-disk-flood-the-memory.md)
- [Old time zone rules put midnight an hour off](bugs/old-time-zones-move-midnight.md)
- [Once the gap is repaired, a second promotion repeats no erasure](bugs/a-late-promotion-repeats-no-erasure.md)
- [One bad key makes a partial check with a short timeout lose its good answers](bugs/a-bad-key-times-out-a-partial-check.md)
- [One bad value hides the readable keys of a dead letter](bugs/one-bad-value-hides-a-records-keys.md)
- [One bulk update flags a change stream that has the manual's mapping](bugs/a-bulk-update-flags-a-change-stream.md)
- [One caller can hold a node's connections](bugs/one-caller-holds-a-nodes-connections.md)
- [One card's null flagged every card](bugs/one-null-flags-every-entity.md)
- [One check's answers come from two moments](bugs/answers-from-two-moments.md)
- [One client's flood flags every answer](bugs/one-clients-flood-flags-every-answer.md)
- [One crash can flag a whole shard that has lost nothing](bugs/one-crash-marks-a-whole-shard.md)
- [One crash during a move makes whole shards incomplete](bugs/one-crash-during-a-move-marks-shards.md)
- [One crash loses a pending event just after a handover](bugs/a-successor-loses-its-own-pending-event.md)
- [One failed trim made a node throw its whole log away](bugs/a-failed-trim-voids-the-log.md)
- [One hanging read of a data file stops writes](bugs/a-hanging-read-stops-a-shard.md)
- [One hot shard on saturated links moved healthy primaries](bugs/a-hot-shard-moves-healthy-primaries.md)
- [One log position has many answers](bugs/one-position-has-many-answers.md)
- [One long or underivable field hides saved events for good](bugs/a-long-string-hides-saved-events.md)
- [One node's expired certificate fails Python and Java calls that other nodes would serve](bugs/one-expired-certificate-fails-python-and-java-calls.md)
- [One node's retention prunes the archive for all](bugs/one-nodes-retention-prunes-for-all.md)
- [One old imported event makes a replay call short windows complete](bugs/one-import-clears-a-replays-flags.md)
- [One old row of another kind makes a replay call short windows complete](bugs/an-old-profile-clears-a-replays-flags.md)
- [One old snapshot beside an empty disk loses writes unseen](bugs/old-snapshot-beside-empty-disk.md)
- [One partition loses pending events](bugs/one-cut-loses-pending-events.md)
- [One returning outcome flags the cards of resent rows](bugs/one-return-flags-the-cards-of-resent-rows.md)
- [One shard's refused events keep a client from writing to a healthy shard](bugs/refused-events-keep-a-client-from-a-healthy-shard.md)
- [One silence lengthens a connection's patience for good](bugs/one-silence-lengthens-patience-for-good.md)
- [One token can take all of a socket's channels](bugs/one-token-takes-all-of-a-sockets-channels.md)
- [One unreadable data file kept a whole node from starting](bugs/an-unreadable-index-keeps-a-node-down.md)
- [One update of a primary key flags all entities](bugs/a-new-primary-key-flags-all-entities.md)
- [One value gets two keys from Avro and Parquet](bugs/one-value-gets-two-keys.md)
- [Only a check takes an overlong string](bugs/only-a-check-takes-a-long-string.md)
- [Only a counter beside a marked object inherits a dead letter](bugs/a-fill-inherits-only-a-counters-siblings.md)
- [Ordinary events with `op`, `source` and `before` were refused as change records](bugs/audit-events-are-taken-for-change-records.md)
- [Outgrown nodes that a majority needs never rejoin](bugs/outgrown-nodes-never-rejoin.md)
- [Overlapping erasures of one key drop later events from other entities](bugs/overlapping-erasures-drop-later-events.md)
- [Parquet files that are joined lose rows](bugs/joined-parquet-files-lose-rows.md)
- [Parquet text of fixed length is refused as bytes](bugs/parquet-text-of-fixed-length-is-refused.md)
- [Past schemas piled up until no checkpoint of a shard could be read](bugs/past-schemas-make-checkpoints-unreadable.md)
- [Pending events are lost with the zone of their sender and their primary](bugs/pending-events-die-with-their-zone.md)
- [PostgreSQL's escaped line breaks were saved as two characters](bugs/postgresqls-escaped-line-breaks-were-saved.md)
- [Protobuf records without a numeric key count for the key 0](bugs/unset-protobuf-keys-count-for-zero.md)
- [Python and Java say `unknown` beside answers, where Go says `saved`](bugs/python-and-java-answer-beside-unknown.md)
- [Python sends a `Decimal` as another key](bugs/python-decimal-key.md)
- [Questions about a redefined object are invalid for up to half a minute](bugs/a-redefined-object-is-invalid-for-half-a-minute.md)
- [Records that never reached a mirror are missing, unflagged](bugs/a-mirror-lacks-its-tail-unflagged.md)
- [Reductions take an abbreviation for its string](bugs/an-abbreviation-passes-for-its-string.md)
- [Refused events fill a shared client or gateway](bugs/refused-events-fill-a-client.md)
- [Refused events stop counting once they are too late, with no flag](bugs/refused-events-that-become-late-stop-counting.md)
- [Removed nodes came back as a second cluster](bugs/removed-nodes-return.md)
- [Renaming a check crashes the nodes that serve it](bugs/renaming-a-check-crashes-nodes.md)
- [Repeated reports take a node to seven times its budget](bugs/repeated-reports-fill-a-nodes-memory.md)
- [Replacing the authority cuts off running Python and Java clients](bugs/python-and-java-keep-the-old-authority.md)
- [Replay calls a null or a first sighting complete that earlier events may change](bugs/replay-calls-early-nulls-complete.md)
- [Replay doesn't mark windows that start before its data](bugs/replay-calls-early-windows-complete.md)
- [Replay lists an exact last sighting as incomplete](bugs/replay-flags-an-exact-last-sighting.md)
- [Restored nodes hide their name from running clients](bugs/restored-nodes-hide-their-name.md)
- [Revoking a token just after a primary fails loses pending events, and answers stay complete](bugs/a-revocation-loses-pending-events-without-a-flag.md)
- [Rolled-back nodes archive their old catalog](bugs/rolled-back-nodes-archive-their-old-catalog.md)
- [Rolled-back nodes serve beside a slow archive](bugs/rolled-back-nodes-serve-beside-a-slow-archive.md)
- [Rounded keys of an int field were merged](bugs/rounded-keys-of-an-int-field-were-merged.md)
- [Rows with rounded, shifted or corrected times count twice](bugs/rows-at-other-times-count-twice.md)
- [Running nodes write a second archive beneath a mount that has gone](bugs/nodes-write-a-second-archive-beneath-a-lost-mount.md)
- [SQL Server's change of a primary key counts twice in a file](bugs/a-sql-server-key-change-counts-twice-in-a-file.md)
- [Secondaries don't say that a loaded shard refuses events](bugs/secondaries-lack-refusing-writes.md)
- [Secondaries fall behind a hot card without limit, and one kill then stops its shard](bugs/secondaries-fall-behind-a-hot-card.md)
- [Shadow values fail, delay and flag a live check](bugs/a-shadow-value-fails-a-live-check.md)
- [Shards wait for good after every node gets a new address](bugs/new-addresses-are-not-passed-on.md)
- [Short IDs of two partitions share a remembered row, so a bulk update flags a change stream](bugs/short-ids-of-two-partitions-share-a-remembered-row.md)
- [Shrinking under Helm deletes members that joined late](bugs/shrinking-deletes-a-late-joiner.md)
- [Six counts over a long sequence fail as `invalid`](bugs/reductions-fail-as-too-large.md)
- [Six edges of the tail](bugs/six-edges-of-the-tail.md)
- [Skipped records hide a run of dead letters](bugs/skipped-records-hide-a-run.md)
- [Slow work starts again for ever](bugs/slow-work-starts-again-for-ever.md)
- [Small faults of the status page](bugs/faults-of-the-status-page.md)
- [Snapshots of replaced nodes serve beside their archive](bugs/snapshots-of-replaced-nodes-serve.md)
- [Some pages contradicted each other or the product](bugs/the-manual-contradicts-itself.md)
- [Standby and join calls named no cluster](bugs/calls-without-a-cluster.md)
- [Streams closed a restore's gap without proof](bugs/a-restores-gap-closes-without-proof.md)
- [Streams end the flag of an event that counts twice](bugs/streams-end-the-flag-of-a-doubled-event.md)
- [The Feast example trained on any one of a moment's rows, or on null](bugs/feast-takes-any-row-of-one-moment.md)
- [The Go client saves a string that is not UTF-8, which no other path can name](bugs/go-client-saves-text-that-is-not-utf-8.md)
- [The Python and Java clients shared their calls between a cluster and its restore](bugs/python-client-uses-a-test-of-a-backup.md)
- [The `--absent` for logins hides a rename in payments](bugs/absent-for-logins-excuses-payments.md)
- [The `--absent` that a refusal asks for turns off the watch for a rename](bugs/absent-turns-off-the-watch-for-a-rename.md)
- [The advice for a VARIANT column merged all keys](bugs/the-advice-for-a-variant-merged-all-keys.md)
- [The advised --nullable ended the flag of numbers that were saved as 0](bugs/nullable-ended-the-flag-of-saved-zeros.md)
- [The advised repair leaves a first sighting flagged, and advises nothing more](bugs/the-advised-repair-leaves-a-revived-first-sighting-flagged.md)
- [The advised repair of a broken run advises itself](bugs/an-advised-repair-of-a-broken-run-advises-itself.md)
- [The advised repairs of first sightings go in circles](bugs/advised-repairs-of-first-sightings-go-in-circles.md)
- [The archive's timeouts ignore progress, and an outage rewrites checkpoints](bugs/archive-timeouts-ignore-progress.md)
- [The asyncio client leaks sockets, and an interrupt closes all of Java's](bugs/clients-lose-connections-on-current-runtimes.md)
- [The erasure of a type that was then dropped keeps a promotion or a restore from finishing](bugs/a-dropped-type-blocks-a-takeover.md)
- [The first release's backup command strips the schema](bugs/the-first-releases-backup-strips-the-schema.md)
- [The import of late records doesn't always end their flag](bugs/an-import-leaves-late-records-flagged.md)
- [The judges excuse some bugs](bugs/the-judges-excuse-bugs.md)
- [The key of an entity that has only `seen` counts as unused](bugs/a-sightings-key-counts-as-unused.md)
- [The last release prints another check](bugs/the-last-release-prints-another-check.md)
- [The last release's `lately promote` skips the lease of upgraded regions](bugs/an-old-promote-skips-the-lease.md)
- [The last release's erasure leaves a key of two fields in an upgraded cluster](bugs/an-old-erasure-leaves-a-longer-key.md)
- [The last release's erasure leaves a key of two fields in sets](bugs/an-old-erasure-leaves-a-member.md)
- [The last release's program loads a newer program's `--disjoint` import again](bugs/the-last-release-repeats-a-newer-import.md)
- [The log of decisions stops until a restart, or drops small lines as too large](bugs/the-decision-log-stops-until-a-restart.md)
- [The node whose annex made every commit was safe to stop](bugs/a-needed-annex-is-safe-to-stop.md)
- [The only disks left refuse to start after a recovery](bugs/the-only-disks-left-refuse-to-start.md)
- [The repair of a displaced member takes a file that lacks its column](bugs/a-displaced-member-is-repaired-without-its-column.md)
- [The repair of a merged loss takes a file that lacks a column](bugs/a-merged-loss-is-repaired-without-a-column.md)
- [The repair of a restore's gap takes a file that lacks a column](bugs/a-gaps-repair-takes-a-file-without-a-column.md)
- [The repair of a restore's gap takes an export that ends before it](bugs/a-gaps-repair-takes-an-export-that-ends-before-it.md)
- [The repair that a refused import prints leaves the rest of its files unloaded](bugs/an-imports-advised-repair-leaves-rows-out.md)
- [The rerun of a `--disjoint` import from files that have grown loses rows](bugs/a-rerun-from-grown-files-loses-rows.md)
- [The rerun of a `--disjoint` import loses or doubles rows](bugs/a-disjoint-rerun-loses-rows.md)
- [The resend of a check's event is rejected, and counts](bugs/resend-of-checks-event-is-rejected.md)
- [The retry of a check is `rejected`, and counts, once its question is no longer valid](bugs/a-refused-checks-retry-is-rejected-and-counts.md)
- [The rows of one COPY counted as one, and a moved row twice](bugs/the-rows-of-a-copy-counted-as-one.md)
- [The simulator missed a rescue that was logged late](bugs/the-simulator-missed-a-rescue-that-was-logged-late.md)
- [The simulator's reads stalled too early](bugs/the-simulators-reads-stalled-too-early.md)
- [The status blamed the network for an unreadable file](bugs/the-status-blamed-the-network-for-an-unreadable-file.md)
- [The status hid that a vouch and a repair were due](bugs/the-status-hides-a-due-vouch-and-repair.md)
- [The status offered a top-up that was refused, and one that did nothing said "already saved"](bugs/a-top-up-misleads.md)
- [The status page answers a quoted key for another entity](bugs/status-page-misreads-a-quoted-key.md)
- [The status page ignores an input, and hides or misfits four other things](bugs/five-faults-of-the-status-page.md)
- [The status page misleads whoever is on call](bugs/the-status-page-misleads-whoever-is-on-call.md)
- [The tests of a burst's order could pass without judging any burst](bugs/one-silence-excuses-a-whole-burst.md)
- [The tests' S3 server fails concurrent uploads now and then](bugs/the-s3-server-of-the-tests-fails-uploads.md)
- [The unread rows of a connector's backlog lie outside the marked period](bugs/a-backlogs-unread-rows-lie-outside-the-mark.md)
- [The verifier dropped `MayCount` from a final result, and raised false alarms](bugs/the-verifier-drops-may-count.md)
- [The years 1971 and 9999 were taken for other units](bugs/the-year-9999-was-taken-for-microseconds.md)
- [Three checks of the gate failed on a crowded machine](bugs/three-tests-fail-on-a-crowded-machine.md)
- [Three kinds of ambiguous record are read with no flag](bugs/three-ambiguous-records-pass-as-limits.md)
- [Three results that didn't say what became of their events](bugs/a-result-misstates-its-event.md)
- [Three tests of real processes fail now and then](bugs/three-tests-fail-now-and-then.md)
- [Trusted answers about a bot's card lack the attempts that clients hold back](bugs/trusted-answers-lack-held-back-attempts.md)
- [Trusted answers lacked the attempts that an overloaded gateway had refused](bugs/a-refusing-gateway-tells-no-node.md)
- [Twenty trusted attempts passed a limit of ten, since a successor went by an old roster](bugs/a-successor-with-an-old-roster-rescues-behind-its-writes.md)
- [Two S3 servers refuse the SDK's defaults](bugs/two-s3-servers-refuse-the-sdks-defaults.md)
- [Two checks that save in different ways get the same count](bugs/two-checks-get-one-count.md)
- [Two clients draw one salt, and both are told "saved"](bugs/two-clients-draw-one-salt.md)
- [Two cut-off nodes confirm an old schema to a client that reaches all](bugs/two-cut-off-nodes-confirm-an-old-schema.md)
- [Two damaged copies outrun the good one](bugs/two-damaged-copies-outrun-the-good-one.md)
- [Two drifting clocks of five beat the right ones while a node is down](bugs/two-drifting-clocks-beat-the-right-ones.md)
- [Two judged runs fail now and then on crowded CPUs](bugs/two-judged-runs-fail-on-crowded-cpus.md)
- [Two refusals contradict each other for a Parquet ID with a binary part](bugs/two-refusals-contradict-for-a-parquet-id.md)
- [Two regions give trusted answers at once](bugs/two-regions-serve-at-once.md)
- [Two restores at once leave shards half loaded](bugs/two-restores-leave-shards-half-loaded.md)
- [Two runs of one backup both succeed, and it can't be restored](bugs/two-backups-ruin-each-other.md)
- [Two wrong clocks among five nodes expired whole shards](bugs/two-wrong-clocks.md)
- [Valid checks fail at a schema change while a node or a zone is silent](bugs/checks-fail-at-a-schema-change-beside-a-silent-node.md)
- [Valid events are rejected under a schema that nobody has confirmed](bugs/unconfirmed-schema-rejects-events.md)
- [Volumes go back unnoticed, though the archive or a client has seen more](bugs/volumes-go-back-unnoticed-beside-a-witness.md)
- [With `before_event`, a retry is its own previous event](bugs/a-retry-is-its-own-previous-event.md)
- [With `save: no`, `exclude_event` leaves nothing out](bugs/exclude-event-without-saving.md)
- [With large answers, two racing checks leave each other out](bugs/large-answers-reorder-a-burst.md)
- [With one clock off, the loss of a good node stopped every shard](bugs/one-wrong-clock-and-a-stop.md)
- [With several consumers, an unclean election cuts records that one had seen, with no flag](bugs/an-unclean-election-beside-a-rebalance-is-unflagged.md)
- [`--backslash-escapes` left both backslashes in an unquoted cell, unless tabs separated it](bugs/backslash-escapes-skips-unquoted-cells.md)
- [`--make-ids` doubles the rows of overlapping files](bugs/made-ids-double-overlapping-files.md)
- [`--safe-to-stop` judges a removed namesake](bugs/safe-to-stop-judges-a-removed-namesake.md)
- [`--start now` flags every entity beside an emptied partition](bugs/start-now-flags-everything.md)
- [`Refresh` ignores `Config.Timeout`](bugs/refresh-has-no-timeout.md)
- [`a // b` means `a`, and drops the rest of a rule](bugs/floor-division-is-a-comment.md)
- [`erase` misleads about a derived key](bugs/erase-misleads-about-a-derived-key.md)
- [`exclude_event` counts the check's own first try](bugs/exclude-event-counts-its-own-first-try.md)
- [`give-up` can't vouch for a copy whose receipt's holder has been replaced](bugs/a-receipt-outlasts-its-holder.md)
- [`give-up` drains a node that is still opening its new disk](bugs/give-up-drains-a-node-that-is-opening-its-new-disk.md)
- [`give-up` vouches for the disk that it gives up](bugs/give-up-vouches-for-the-disk-that-it-gives-up.md)
- [`give-up` waits for a dead joiner](bugs/give-up-waits-for-a-dead-joiner.md)
- [`lately record` gives a retry a new time](bugs/record-gives-a-retry-a-new-time.md)
- [`lately recover` gave up on the catalog that it had just recovered](bugs/recover-gives-up-beside-silent-holders.md)
- [`lately remove` never returns if another node has the removed one's address](bugs/remove-waits-for-the-node-that-took-its-address.md)
- [`lately verify` fails a sound cluster for a `hot_key` refusal](bugs/verify-fails-on-hot-key.md)
- [`over` gives 0 for a missing member, and counts an excluded event](bugs/over-differs-from-a-plain-question.md)
- [`recover` gave up nodes that it could reach, and their later events vanished without a flag](bugs/recover-beside-cut-off-nodes.md)
- [`reduce: latest` is flagged although no missed event could be newer](bugs/a-found-latest-row-is-flagged.md)
- [`remove` misses a node that has just joined](bugs/remove-misses-a-node-that-has-just-joined.md)
- [`remove` takes out a dead newcomer that some shards need](bugs/remove-strands-the-shards-of-a-dead-newcomer.md)
- [`round` of a float gives up at a tenth of its range](bugs/round-overflows-a-digit-early.md)
- [`unique_ids` counts live events again](bugs/unique-ids-count-live-events-again.md)
- [`where: {outcome: != ok}` counted the opposite](bugs/not-equal-counts-the-opposite.md)
- [erase --repeat misreads other encodings, and exits with 0](bugs/repeating-erasures-misreads-other-encodings.md)
- [pandas' lists of numbers and its large amounts are refused](bugs/pandas-lists-and-large-amounts-are-refused.md)
