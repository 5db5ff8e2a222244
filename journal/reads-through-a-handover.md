# Reads through a handover

**Decision.** Both sides of a handover answer reads, each under a promise of the other, and the two spans overlap. The
old primary renews its promise for up to a second. No read waits for a disk or for a message.
Checks that save their events now [pass through a handover too](checks-through-a-handover.md).

## The problem

A planned restart had one second with a check p99 of 20 ms, and joins and removals reached 15 to 25 ms. All of them hand
primaries over.

We traced three planned restarts (3 nodes of one core, 4,000 checks a second, 192 shards), noting when each shard's primary
resigned, when its successor served, and how long each read was held. Between the two nobody answered. That gap was 5 ms at the
median, 15 to 18 ms at p90 and over 30 ms at p99, and the long ones came with slow fsyncs: the successor's ballot, the
voters' grants and the epoch's first entry are three in a row. A quorum read can't help, since it needs a log that ends in
the new epoch. So the disk, which is otherwise on no read's path, was on the path of every read of a moving shard.

Our first guess, clients backing off, was wrong: a client follows the old primary's hint at once. The trace also had 23 ms
stalls far from any handover, which didn't recur; the machine was shared.

## Options

| option | verdict |
| --- | --- |
| Spread the handovers, so that under 1% of a second's checks meet one | Reasoned about only. It moves the wait past the percentile, and makes a stop take seconds. |
| The old primary answers until its successor has won | Reasoned about only. The successor must then wait for a second release before it acknowledges, or for a whole lease if that is lost. |
| Send the vote request and the first entry together | Reasoned about only. It saves one fsync of three. |
| **The successor inherits the lease** | Chosen. |

The old primary has drained its log, so the successor holds every acknowledged write. On resigning, the old primary promises
to back no other candidate for a lease time. With three or four voters no majority does without both, so until then only the
successor can be next. It counts the time from a heartbeat of its own that the old primary had answered, which needs no new
message. It answers as `quorum`, because it may yet lose the election and an epoch has one `primary`. With five voters it
waits as before.

The price: if the successor dies at that moment, the next election waits 500 ms instead of 300. If it lives and can't win,
writes wait for up to 1.5 s, while it answers reads.

The model breaks without the promise (1,814 states) and without the count of voters (131,890), and holds with both. In the
simulator, with 30 ms fsyncs, the time in which nobody answers is now under 5 ms.

## The gaps that remained

The test of that rule allows under 5 ms without an answer. It once failed, and we excused it for elections over 240 ms. That
was wrong: with the strict rule, 13 seeds of 1,000 failed, and they had three causes.

| cause | seeds | silence | cure |
| --- | --- | --- | --- |
| Slow fsyncs outlasted the inherited lease, or the successor gave up its election after 300 ms and stood again | 4 in 1,000 | 47 to 141 ms | The old primary renews its promise in its heartbeats, as ordinary support for the next epoch. The successor keeps to its election while that lasts, and once elected it may answer under its own lease. |
| The release was slow, so the old primary had stopped before the successor began | 9 in 1,000 | 5 to 10 ms | The old primary answers for 45 ms more. |
| A new primary's urgent heartbeat was overtaken by an ordinary one, and dropped, so its first lease came a beat late | 10 in 6,000, seen once the others were gone | 55 to 68 ms | Urgency counts even in a heartbeat that is otherwise stale. |
| With fast disks, the successor served before any heartbeat was answered, and had neither lease | 1 in 200 of another script | a round trip | The old primary's promise counts toward its successor's first lease. |

For the second we weighed a release in two phases, in which the successor confirms before the old primary stops. It needs a new
message, and adds a round trip to every handover. We also weighed the old primary answering for the rest of its lease, but then
a successor whose predecessor has exited waits half a second to commit. A short fixed overlap costs at most 50 ms in that case, and
nothing otherwise, since the old primary's vote ends it.

The model corrected us twice. Our first wording let any message of the new epoch from the old primary end the overlap, but
its renewal bears that epoch before it has stopped answering. And a successor must not name a successor of its own within the overlap,
since that one's request for votes passes every hold; the code can't, as it hands over only a committed log.

The strict test now passes 10,000 seeds. The same search showed that a primary which had just handed over called itself behind,
and so wasn't given a shard for a second. It now counts as fresh from the moment when it resigned.

## Copying

With that gone, a join and a removal still raised the p99, though no node was over a third busy. Each checkpoint and each
transfer was paced to half a core by itself, and a node runs up to five at once. They now take turns within one half. With
1.5 million accounts, 1,000 checks a second and nodes of one core, two runs each:

| worst second's p99 | each paced alone | in turns |
| --- | --- | --- |
| a fourth node joins (11 to 12 s either way) | 10 and 15 ms | 13 and 9 ms |
| it is removed (4 s either way) | 16 and 15 ms | 11 and 10 ms |

Quiet seconds had 1 to 9 ms on that shared machine, so the join's figures show no difference.

## Afterwards

In the first setup, the seconds in which a node stopped had a p99 of 2.2, 2.2 and 1.8 ms, against 10, 57 and 7 ms before. That
run had other gains in it too, fewer garbage collections among them. One second, away from any stop, had 10 ms; it wasn't traced.
