# Judging the promises from outside

**Decision.** Record every call, and judge afterwards: by bounds for every entity, and exactly for traced cards. The
bounds and the events come from the packages that the benchmark uses, `oracle` and `workload`.

## The problem

A short answer after a failure looks like any other answer. `lately verify` has to find one among millions, from nothing
but what clients sent and got, while a third of the writes end as `unknown` and may count or not.

## What to judge with

| option | verdict |
| --- | --- |
| Porcupine on every entity, as a counter | Reasoned about only. Increments are indistinguishable, and one failover leaves hundreds open on a hot card, so the search is exponential. |
| Bounds alone: acknowledged ≤ answer ≤ sent | Built, and used for every entity; a Fenwick tree over event times makes any window O(log n). But each `unknown` widens the bounds, exactly when faults are on, and a lost event cancels a doubled one. |
| A schema of its own, with a set of event IDs | Reasoned about only. Exact, but it couldn't run against a cluster that has the example schema. |
| **Traced cards** | Chosen beside the bounds. A card gets 12 events whose amounts are powers of two, so `spend` is the set of its events and `attempts` must be its number of bits. Porcupine then has at most 4,096 states a card, and never timed out. |

Writes carry no epoch in their result, so "the deposed primary accepted a write" has no direct witness. Answers do carry
one. If answers show that node Y led a shard in one epoch both before a write left and after it came back, then a write
aimed at X alone must have failed. A run of 500 faults judges about 60,000 such writes to former primaries.

Two details decide whether the 10 s check can fail at all. A killed node that is restarted after 2 s hides a failover that
never happens, so failures stay in place until writes resume without the node, or for 12 s. And skewed traffic leaves some
shards idle, so each is probed four times a second.

## Can it fail?

The judge's own tests falsify a correct history in 40 ways. That shows the judge works, not that the faults reach anything.
So we also broke the product, one edit at a time, and ran 2 to 10 suitable faults on each build.

| edit | result |
| --- | --- |
| ignore the disk mark | 14,779 violations of Durable, and every other verdict broken too |
| commit on the primary's fsync alone | 1,902 of Durable, 12,204 of Fresh |
| don't check the lease after a read | 6 of Fenced, in 69,275 checks |
| no 2 s bound | 198 of Fresh |
| no lateness check | 82 of Late |
| never stand while a voter is dead | 32 of Fenced: writes refused for over 10 s |
| zero the IDs in checkpoints | **passed**; 301 of Once after the change below |
| no log comparison in a vote | **passed, and still does** |

The lost IDs passed because retries came within 20 s and the log tail held about 20 s, so replay restored every ID that was
asked about. The tail is now 1 MiB, and a twentieth of all acknowledged events is sent again at the end.

For the log comparison we added `kill-lagging-peer`, then timed the laggard's return for the election. It passed both times.
Our reading, not measured: quorum reads level the two logs within milliseconds, and a copy never overwrites an entry that it
knows to be committed, so the edit needs a laggard that lacks only the last acknowledged entry. The model finds that in 391
states, and the simulator's guard list covers it. Real processes are the weakest of the three for races this narrow: the
lease edit got through 6 times in ten faults.

## One oracle

At first the benchmark and this tool each described the example schema, drew its events and computed the bounds. Every
new kind of question would have been written twice. Now `oracle.Object` holds both bounds, and only the feeding differs:
the benchmark must judge as it runs, and this tool replays its record. A Fenwick tree gave way to the benchmark's sorted
buckets, since a run has only a few hundred.

Plain Tallowmere was rejected as this tool's traffic, by reasoning: few of its events reach a card, and a device has two or
three cards, so races and large sets would have become rare. `workload.Contended` is the same generator with other habits.

To see that nothing was lost, we recorded 4 s of traffic with the first release, falsified one answer at a time in ten ways, and gave
each record to both judges. Of 853, both caught 752, the old one alone none, and the new one alone 2: it knows that a
check's own event adds a member to a set. The other 99 passed both, as a falsified answer can be unchanged or within the bounds. This tool gained logins and
three more objects, and the benchmark gained the rule that no item is older than its window.

## What it found

No run lost or doubled an acknowledged event, or gave a stale answer. The first run did break *Once* 165 times in 23 faults.

**`saved` for a retry.** When a try got no reply and the next said duplicate, the client reported `saved`, so that some
call would claim each event. But a caller's own retry of an acknowledged event then got `saved` too. The client can't tell
the two apart. Reporting `duplicate` as it came broke the opposite rule, that some copy of an event says `saved`. The
shards now tell the two apart: see [whose-duplicate.md](whose-duplicate.md).

The stress tests found more than the faults did:

- **One byte emptied a shard.** Random commands showed that restore pages were logged on a live cluster. The command that
  begins a restore is its tag alone, and it reset the shard. Restores are now refused unless the map says that one is running.
- **1,766 MiB on a 64 MiB budget**, from 60 half-sent frames and 60 half-sent bodies. A shared budget for large frames
  brought it to 825, just under the test's limit of 832. The rest was HTTP bodies: 256 MiB held, and as much again in
  outgrown buffers. With bodies still arriving capped at 128 MiB, it is 470.
- **"Put the right disks back" didn't work.** We tried that advice while writing the guarantees. Starting on an unmounted
  volume had moved the mark, so the right disk was then judged to be old, for good. The mark now waits for it.

A test was wrong once: it called an erasure of random bytes garbage, but any bytes are a key.

Under overload, ordinary writers are refused along with the flood, for as long as it lasts (5 s in one run). Only a hot
entity is singled out; there is no fairness between clients.

## Separate machines

Nothing broke. We had feared for the case where a power loss keeps the mark, since a mark that ever ran ahead of the disk
would then show; no node reported one. The first power run was lost to the tool itself, which asked the cluster for the
shard of each candidate probe key, 2,500 round trips that the first fault interrupted. It now hashes them locally.

## Does it reach the fast paths?

After the work on speed, a build with coverage counters showed which new paths 16 faults reach (killed nodes report none). Answers in a write's reply
(5,479), riding batches (61,684), a successor's inherited lease (225), recognised retries (892) and the HTTP loop (2,347) all ran.
Files of IDs never did: a shard needs 40,000 IDs for them. So every third cluster now has 4 shards. Then we broke each.

| edit | result |
| --- | --- |
| zero the IDs in their own files | **passed** 60 faults on 48 shards; 11,456 violations of Once in 30 faults on 4 |
| a write's reply carries the query's previous answer | 3,279 of Fresh |
| a successor answers before it has applied its predecessor's log | 5 of Fresh, in 20 planned stops |
| no receipts | 26 of Once |
| a resent batch claims every duplicate | 34 of Once |

## Starved, or stuck?

One run refused writes for 26 s while the whole test suite shared its four cores. That could have hidden a shard that stays
down once the load has gone. Busy loops on the same cores reproduced it, and the nodes logged no error.

Six clusters that share nothing but the machine had their long refusals at the same moments. The recorder, whose proxies carry
every link, itself sent no probe for up to 6.7 s. And of the probes that ended as `unknown` after their one second, over half had
been saved. Starvation also feeds itself a little: primaries changed 2.6 times as often as without the loops, presumably as leases lapsed.

To tell slow from stuck, we stopped the loops for 12 s in every 37. Refusals then reached 28 s, about the length of a burst, but
each that was over 5 s long ended within 4.1 s of the stop, and within 2.7 s where no fault was in force. None began in the first
6 s of a stop. So we changed nothing, and the guarantees now name the assumption. A lease that grows with the round trip might
shorten such refusals, at the price of slower failovers; that was only reasoned about.
