# Checks through a handover

**Decision.** A primary serves on while its successor is elected, with its log frozen, and admits events into its tail alone. It then passes that tail, and the successor counts it as admitted and serves at once.
No check waits for a disk. [The manual](../docs/internals/pending.md#a-planned-handover) has the steps.

## The problem

[Plain reads](reads-through-a-handover.md) already passed through a handover. But a check that saves its event needs a primary, and for four fsyncs in a row there was none:
the last round, the successor's ballot, a voter's, and the epoch's first entry. With fsyncs of 2.5 ms and 1 ms between zones, that took 13 ms at the median, where a check has 8. The checks of that time were flagged, late or lost.

Half of all checks touch any one node of six. So by reckoning, moving one node's primaries cost 100 to 200 checks at 21,200 a second, however they were spaced. A bad day has some fifteen such moves, and may have 10,000 bad checks in all.

## Options

All but the last were only reasoned about.

| option | gap | verdict |
| --- | --- | --- |
| Space the handovers | 13 ms each | The same checks are lost, only in other seconds. |
| Give each primary epochs of its own to pass on, so that no votes are needed | one fsync and a round trip | The successor still has to commit what is under way, and every election would have to skip those epochs. |
| Have the voters reserve the next epoch beforehand, while the primary logs on | the same | It needs a new kind of ballot on disk. |
| The successor answers during its election, from an overlay of all that it hasn't applied | half a round trip | Its batches would be of an epoch that it hasn't won, and it would have to parse the whole unapplied log. |
| **The old primary answers during the election** | one to three half trips | A check needs a confirmation and a second holder, and the successor can be both. No disk and no log is involved. |

## Why it is safe

The log's rules hardly change. The old primary already answered for 45 ms after its release, while its successor had promised to commit nothing. It now does so as primary.
The successor serves before its first commit, which Raft forbids only because a new leader doesn't know what is committed. This one has been told that its whole log is.

The tail has two new rules. The model of tails breaks without either, and holds with both in 3.8 million states of three epochs, two events and a reboot.

- The successor holds batches of an epoch that it has left, so it must take its own report last.
- A new primary answers with no flag before its rescue commits, so it must have the tails of enough holders.

The old rule that only a settled primary lets copies drop earlier batches matters more now. A script cuts the successor's power after it has served and before it has committed.

## What we got wrong

- **At first the successor led as soon as it had its votes,** and its first entry told the old primary to stop. The simulator found a primary that answered after the next epoch had a leader. That answer was fresh, but the promise is worded otherwise.
  Making the successor wait kept the promise, and removed three special cases: no entry has to be sent twice, and nobody learns of the successor too early.
- **A returning node, or the new voter of a move, isn't a holder yet,** so its handover took the old path. A primary that is well now waits up to a second for that.
- **A stopping node left its rosters first,** and so could hold nothing for its own handovers.
- **All at once was not free.** The old primary refuses 25 ms of writes at the end, and all their clients send them again. When a stopping node passed 33 shards together, its successors of one core fell behind for 25 ms, and 145 checks were bad.
  Giving 33 shards back, four in each 10 ms, cost 2. So a stopping node now spaces them too. A slow node doesn't, since each of its stalls costs more.

## Measured

These are single runs of a small bad day's rolling restart, on a shared Intel Xeon (family 6, model 207): six nodes of one core, 8,000 checks a second, fsyncs of 2.4 ms.

| | good | flagged | no primary for a shard, median and p90 |
| --- | --- | --- | --- |
| 0f202fb8 | 97.7% | 0.64% | |
| this release, with the seamless handover switched off | 98.8% | 0.41% | about 13 and 15 ms, with the handovers of the start |
| this release | 99.2 and 99.6% | 0.005 and 0.002% | 1.0 and 2.1 ms |

The drain and the election still take 7 and 11 ms, but checks are answered meanwhile. Most tenths of a second with handovers have no bad check, or up to three.

**What is left** comes in bursts of 20 ms, with 20 to 100 bad checks each, in which one node or several answer every probe late. They often fall where a stop or a return of primaries begins, and also where nothing moves.
We suspect garbage collections on one core, and the status surveys before a stop. That wasn't traced.
