# A million events a second, beside live traffic

**Decision.** A node queues imports behind live writes, and admits fewer as its appliers fall behind. The importer paces all shards by the slowest. The aim of a million
events a second beside live checks was missed, since three copies must apply every update. The importer that was timed here
has since been rewritten around [the ledger](history-ledger.md), and the limits on admission have moved to
[the flow package](flow.md).
A node now [applies chunks as bulk work, and spaces them by its queue](bulk-work.md#imports-beside-live-traffic).

## The problem

The aim was 1 million events a second from `lately import` into 3 nodes on 6 cores, with live checks within 8 ms. It
reached 0.3 to 0.4 million, and acknowledgements of live events waited up to 168 ms.

Runs are `lately bench --scenario import --import-events 4000000`, beside 5,000 or 10,000 checks a second. The importer
shared 4 cores with the load, at idle priority. The rest of the machine was busy, and equal runs differed by a fifth.
Rates include the first pass.

## Where the time goes

| | at the start | now |
| --- | --- | --- |
| first pass over 5 million rows on 10 cores, JSON Lines; CSV | 1.8 s; 2.0 s | 1.0 s; 1.0 s |
| importer's CPU an event, CSV | 4.1 µs | 3.1 µs |
| 5 million rows into idle nodes, the importer on 4 cores | 9.6 s | 6.0 s; 4.3 s with `--unique-ids` |
| beside live traffic | 0.40 million/s | 0.46 to 0.54 million/s; 0.67 to 0.86 while sending |
| p99 of checks; of acknowledgements, meanwhile | 6.4 ms; 45 to 100 ms | 5.0 to 5.4 ms; 38 to 39 ms |

The last three rows include the engine's gains of the same hours. **The aim is missed, and the nodes are the limit.** Each of
an event's 2.3 updates is applied on three copies, and the three nodes spend about 5 µs on an event. A million a second
would take 5 of the 6 cores, of which live traffic needs 1.7 to 2. In a node's profile the applier is two thirds, and no
part of it is large: sequences 12%, new pages from the kernel 11%, remembered IDs 8%.

The last runs, of 8 million CSV rows, with the engine's further gains:

| | whole command | while sending | check p99 | ack p99 |
| --- | --- | --- | --- | --- |
| idle nodes (5 million rows, four runs) | 1.1 to 1.2 million/s | | | |
| beside 5,000 checks/s | 0.70 million/s | 0.92 million/s | 5.4 ms | 38 ms |
| beside 10,000 checks/s | 0.58 million/s | 0.81 million/s | 5.5 ms | 38 ms |

By then the nodes spent 3.9 µs on an event when idle. The first pass took 2.5 to 4 s on its share of four cores.

My first reading of check p99 was 10 ms, and wrong: the importer was starving the load generator, which sent 4 ms late.

## The first pass

It must end before anything is sent, so its time adds to the rest. Parsing runs on every core, but one goroutine
indexes the rows, and that took 390 ns a row. It now sizes the index from the first 4 MB, so that it needn't grow,
and loads a few hundred slots ahead, which had shown no gain before. I didn't time the two apart.
About 140 ns a row are left, half of them page faults.

## Letting imports in

A node admitted 768 KiB of imports beside live writes, and refused the rest. That bounded what primaries had in flight,
but two thirds of the applying is for other primaries, which nothing bounded: it was put off for 100 ms, and then live
writes waited behind all of it.

| option, beside 5,000 checks/s | million events/s | check p99 | ack p99 | node cores |
| --- | --- | --- | --- | --- |
| imports queue on the node, and their room shrinks by half the appliers' backlog; 8 chunks in flight | 0.50 | 3.7 | 44 | 4.5 |
| 16 chunks in flight (beside 3,000 checks/s) | 0.63 | 6.0 | 72 | 4.9 |
| the same, and live traffic counts as present for a second after it was seen | 0.54 | 2.9 | 35 | 4.4 |
| twice the room | 0.52 | 3.6 | 42 | 4.6 |
| twice the room, let in at an even pace (`experiments/paced-imports.patch`) | 0.46 | 3.9 | 43 | 4.6 |
| **the first room, and the second applier joins at 64 KiB of backlog** | 0.54 | 5.4 | 39 | 5.2 |

The 72 ms came from asking whether a live write was in flight *now*: between two batches none is, and 4 MiB got in. I
then spent three runs on the room and the pace before seeing that one applier was full. The second one raised the rate
while sending from about 0.65 to 0.71 million, for 0.8 cores; perhaps these virtual cores are halves of real ones. I kept
it, since checks stay within their bound, and set the room between the two that were tried, at 448 KiB a core.

## One slow node

The rewritten importer was slower than the second release's, and in one run live acknowledgements waited 557 ms. Over the whole run the nodes
used under half of their cores, so I expected admission to be too strict. That was wrong. They idle while the file is read and compared, and use 5.3 to 5.7
of their 6 cores while it is sent.

The long waits showed in the time for each chunk: 15 ms on some shards, and 150 on others at the same moment. A node that is behind admits fewer chunks, but only for
the shards that it leads. The importer went on feeding the other primaries until each of its 32 places had passed to a shard of the slow node, and a shard keeps its
place for a second or more. Meanwhile the slow node had to apply all that as a secondary, and such work goes ahead of live writes once it is overdue.

A busy loop on one of a node's two cores reproduces it. These runs import 2.4 million CSV rows beside 5,000 checks a second, on a shared machine, once each:

| | sending took | ack p99 in each second of it |
| --- | --- | --- |
| each shard at its own pace | 5.6 s | 197 to 238 ms; in two seconds over 1% of live events failed |
| **no chunk more than 48 ahead of the oldest unanswered one** | 5.4 s | 53 to 56 ms |

Without the busy loop the window gave 43 ms, and the second release 74 ms, at about the same rate: 259,000 and 253,000 events a second. The importer had only two cores,
so reading and comparing were 60% of that time. I tried no other size of window. The price is that an election pauses the whole import.

I only reasoned about two others. A limit on the chunks in flight stops nothing until the slow node's shards hold all of it, and they are only a third of the 32. A flag in
heartbeats that says "I am behind" would also cover HTTP imports, and a slow node that leads no shard, **which the window doesn't.** But it is 100 ms late, changes
the wire, and would let one replaying node stop a fleet's imports.

## Smaller gains

Equal runs differed by a fifth on that machine, so these are shares of CPU profiles, before and after.

| change | gain |
| --- | --- |
| A ledger's merge selects its threshold, and doesn't sort the costs. | 13.6 to 1.8 µs a merge. The sort was 4% of the nodes' CPU while sending. |
| A ledger's search first tries the span of the last update. | The rest of `SpanFor` fell from 4.2% to 3.7%, which may be noise. |
| The importer's table of names has 8 bytes an entry, not 16. | Dropping repeats fell from 150 to 55 ns an update. |
| It reuses the buffers of loaded shards. | Loading fell from 150 to 110 ns an update. |
| It prefetches the rows' flags. | Comparing with the ledger fell from 215 to 155 ns an update. |
| It starts with the largest shards. | Not measured alone. The largest had three times the usual chunks, and takes them one at a time. |

A log that grows writes each byte twice, since new segments are first filled with zeros. The three nodes wrote 400 MB/s while sending, and spent 2.6% of their CPU on the zeros.
Where the disk is the limit, that is the next thing to try.

## Sending less

Most history is older than the short windows. A view from an hour ago feeds only a device's 5-minute counter, so that
update changes nothing. The client now leaves out objects that have expired by the catalog's clock, and with
`--unique-ids` or `--only` whole updates: by calculation 1.5 an event are left of 2.3.

By default those updates still go, empty, because each entity must remember the ID. Dropping them, or not remembering the
IDs of old events at all, would be the largest gain left. I only reasoned about it. An imported event that is then sent
live must get `duplicate`, and would get `too_late` from the entities that were left out; and files of one period could
no longer be sorted out by their IDs.

Also only reasoned about: leaving out items that fifty newer ones in the file will push from their sequence. It needs a
count for each key in the first pass, and saves at most the 12% above.

I did try having the applier skip the fetch of an empty update's record. In four runs each, in turn, the idle nodes spent
3.7 to 4.5 µs an event with that and 3.7 to 4.2 without, so it went out again.

## Twice as fast: missed

The next aim was twice the rate of a680ff8b, into idle nodes. Reading and sending take turns, which halves the rate that the same cores could give. But an import promises to change nothing unless every row is good and it can tell
which are new, and a shard can't take an update back. So I kept the turns, and made the steps cheaper:

- The importer sorts by radix, reuses its buffers, and reads only an update's mask to learn which objects it feeds. Comparing fell from 0.61 to 0.38 of the CPU time of reading, and garbage from 4.0 to 3.0 GB for 3 million rows.
- A shard parsed each chunk twice, and now does so once.

**That barely shows in the whole.** The last two kinds of file weren't used for tuning.

| seconds | nodes' and importer's cores | a680ff8b | now |
| --- | --- | --- | --- |
| 3 million payments, CSV | 6 and 4, Xeon | 7.9 | 7.8 |
| 2.5 million events of a game, JSON Lines | 6 and 4, Xeon | 8.1 | 7.2 |
| 3 million of those | 24 and 8, Zen 3 | 4.2 | 4.3 |
| 2.5 million calls of an API, shuffled CSV | 6 and 4, Xeon | 8.8 | 7.7 |
| 3 million of those, 97% older than any object keeps | 24 and 8, Zen 3 | 7.3 | 7.7 |

The Xeon (family 6, model 207) was shared, its figures are single runs, and equal runs differed by up to 30%. Those of the Zen 3 are medians of three, which differed by up to 5% for the game and 15% for the API.

Both halves have flat profiles: reading takes 2.5 to 3.5 µs a row, and applying 0.65 to 1 µs an update on each copy. The largest parts that I saw and left are the importer's collections (10%), its search for conflicts (4%) and its check for changed rows (3%).
So twice the rate needs the turns to go. Shards could keep chunks unapplied until a last command, but that moves only their transfer, and applying is the cost. An import that sends as it reads would have to give up its promise, and be undone by a repair.
