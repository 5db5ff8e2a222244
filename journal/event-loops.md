# Event loops

A node runs checks, the host's steps and applying on a few event loops, at most one for each core. A loop answers every check that has arrived, and then
does other work for a slice of 150 to 300 µs. Before it applies a backlog it unparks another loop to watch the sockets. Loops spun on the locks that they
share, and one that finds another [working](long-turns.md#a-loop-that-moved-behind-the-other) on its core moves. The loops saved CPU at once. Their tail was far worse than the old design's until those last three rules were added, [collections](collections.md) became rare, and each loop claimed only a few connections at a time. Near the limit it is still longer.
The spinning [froze nodes whose cores were shared](bugs/spin-lock-freezes-a-node.md), and has been taken out. Loops are now [bound to cores](a-core-for-each-loop.md), and [applying gives way](chores-give-way.md) in place of unparking a loop.

## The problem

Release `063c2de` had a goroutine for each connection, one for the host, a few appliers and a flusher. A check crossed none of them, but a write crossed five, and
each crossing could wake a thread. Each part also had its own rule for giving way to reads. With 200 clients the nodes spent a quarter of their CPU on sockets,
and made 8 to 12 system calls and about one context switch for each check.

## How it was measured

Three nodes had two cores each, on a 32-core virtual machine. Runs were 6 to 8 s long, with `--history 10`. A cell is the checks' p50 and p99 in ms, and the nodes' CPU for a check.
**Each figure on this page is from one run,** and the host often withheld CPU time: the release's own p99 at one load ranged from 5.9 to 35 ms. So rows
compare only runs that were next to each other, and we trusted counts, such as a thread's switches, more than the p99. [Performance](earlier-figures.md#three-nodes) has the repeated runs.

## The first version was cheaper, and slower

| shape and checks a second | the release | first loops | after the fixes in this section |
| --- | --- | --- | --- |
| `service`, 30,000 | 2.0, 14.6; 179 µs | 2.4, 15.4; 166 µs | 1.3, 10.2; 152 µs, beside the release's 1.2, 7.4; 170 µs |
| `pods`, 26,000 | p99 6.8 | p99 12.5 | 1.2, 9.0; 168 µs, beside 0.9, 5.9; 199 µs |
| `bulk`, 75,000 | p99 4.4 | p99 10.5 | |

- **Checks first, with no floor for applying, collapses.** Beyond capacity reads took 63% of a loop and applying 10%. The events of checks piled up and were refused, and 800 of 40,000 checks a second
  were answered. A loop that is behind now gives applying at least a third of its time, and more as those events pile up (`flow.Slice`).
- **The loop that stands in for a stuck one never left.** Three loops then took turns on two cores, each with claimed connections. It now parks as soon as another polls.
- **Hedging 3% of reads** was 130,000 tail exchanges in 8 s, and doubled the fsyncs. See [one kind of request](one-request.md).

## Wrong guesses about the tail

A probe around each step of a turn showed a loop off its core for about 3 ms, 40 times a second. That is the kernel's time slice. None of these cured it:

| guess | trial | p99 |
| --- | --- | --- |
| the collector | no collections | 11.3 ms in `service`, against 10.2; 10.5 in `bulk`, against 9.0 |
| checkpoints | none written | 15.1 in `bulk`, against 9.0 |
| loops don't share a core fairly | `sched_yield` after each turn | 16.9 in `service`; 8.2 in `bulk`, against 13.8 |
| the same | a kernel slice of 100 µs, by `sched_setattr` | 32 in `pods`, against 22, both on a busy host |
| loops move between cores | each bound to one | 9.7 to 12.8 in `service`; 16.9 in `bulk` |
| the new client's single lock | see below | |

Crossing the versions settled where to look. At 75,000 in `bulk`, the new client with old nodes had a p99 of 4.7 ms, and the old client with new nodes 15.4. The rolling upgrade's code made that trial free.
We should have made it first.

## What it was

The probe then read each thread's counts of voluntary and involuntary switches. They showed three causes.

1. **A loop parked on a mutex, and nothing resumed it.** Of 39 answering steps that took over 2 ms in 4 s, 28 had gone to sleep. Go puts a woken goroutine on the queue of the thread that unlocked.
   In the old design that thread's goroutine ended within microseconds, and ran it. A loop never ends, so another thread must be woken to steal it, and that thread waits for a core.
   With locks that spin and yield (package `spin`), 1 of 18 and 3 of 16 had slept. The price is the yields, which count as system calls: up to one more for each check in `bulk`, and about two with many clients.
2. **Nobody watched the sockets while the one loop applied.** A second loop started only after a millisecond of work, so a queue had to form first. Now a loop that has more than a slice
   to apply unparks another. In `bulk` the p50 fell from 2.5 ms to 1.2, and packets rose from 0.4 to 0.6 a check, since fewer answers wait to share one. Unparking for any backlog at all gained nothing more.
3. **Two loops shared a core while the other was idle.** They ran for 7.3 s between them in 4 s, and got 4.5 s of CPU. We think that the kernel avoids waking a thread on a halted virtual core.
   A loop that finds another on its core now moves. With and without that, the p99 was 9.0 and 18.4 ms in `bulk`, and 12.3 and 13.8 in `pods`. Binding each loop to a core did about as well (7.3 against 9.0),
   but two nodes on one machine would bind their first loops to the same core, and a bound loop can't escape a busy neighbour.

Each cure alone was lost in the noise, which is why binding had seemed useless. With all three, and slices of at most 300 µs in place of 1 ms, `bulk` at 72,000 had 0.9 and 5.1 ms,
where the release's best run had 1.7 and 4.6. The cures cost all the CPU that the loops had saved in `bulk`.

**That run flattered them.** In three alternating rounds the p99 near the limit was still longer than the release's: 10.8 ms against 6.1 in `service`, and 8.4 against 5.6 in `bulk`.
Six runs of one `service` load ranged from 6.4 to 29 ms, with the excess in a few seconds. These variants had two runs each, and none stands out of that range:

| variant | p99 |
| --- | --- |
| no collections | 4.5; the other run collapsed on a busy host |
| no checkpoints | 10.0; 7.4 |
| no longer slices until 100 ms behind | 8.4; 7.2 |
| spinning without yielding | 11.5; 10.5 |
| three threads for Go, in place of six | 11.0; 7.9 |

The collector is the best lead. A loop that loses its core holds its claimed connections and locks, where the old design lost one goroutine.

## Few connections at a time

It was [the collector](collections.md), in part. With that cured, the slow episodes showed one core idle while the other loop worked through up to 512 connections that it had claimed. And a loop that had parked came back on whichever
thread Go woke, often behind the other loop. These variants alternated each second in one run, and a cell is the median of the seconds' p99, in ms:

| | `service`, 30,000 | `bulk`, 78,000 |
| --- | --- | --- |
| before | 7.1 | 6.9 |
| a loop claims 8 connections at a time | 5.8 | |
| and stays in the poller for 20 ms after it was last needed | 3.6 | 4.7 |

Staying in the poller costs 7% more CPU at that load, and gains nothing at 33,000, where no loop is ever idle. Longer slices only from 30 ms behind, slower checkpoints, and secondaries that apply every 40 or 100 ms
each changed the p99 or the CPU by 2% or so, and were left out. The nodes are now bound by CPU: `service` saturates between 33,000 and 34,000 checks a second.

## Checkpoints and fresh memory

Those trials lasted 10 s. In steps of 30 s, with twice the history, the p99 in `bulk` at 70,000 was still 7.8 to 8.7 ms, against the release's 4.9 to 8.7. A short run ends before its first checkpoint.

**Checkpoints came in bursts.** Each took half a core for a moment, on nodes that had a third of a core to spare. Encoding their pages inside the loops did not help, since the CPU is the same. Spreading them out did. A checkpoint now rests
for up to 8 ms after each 0.5 ms, and speeds up as the log outgrows it. Cells are medians of the seconds' p99 in ms, and the variants of a row alternated within one run:

| | as it was | no checkpoints | pages encoded in the loops | spread out |
| --- | --- | --- | --- | --- |
| `service`, 27,000 | 5.8 | 3.1 | 7.6 | 4.6 |
| the same, on a faster machine | 4.9 | | | 2.6 |
| `bulk`, 72,000 | 7.8 | 5.4 | 6.0 | 7.3 |
| the same, on a faster machine | 7.3 | | | 8.2 |

So `bulk` had another cause. We timed each step of a turn, with the thread's CPU time and page faults. Of 1,100 steps that took over 2.5 ms, 739 were applying: 8 ms on the core, with one page fault.
**That is a fresh huge page,** which the host must first supply to the virtual machine. At 480,000 events a second a node needs 15 a second until its IDs begin to expire. The loop stood still with its connections and a batch of entries, and often no other loop was polling.

One loop now takes that fault between turns, half a page early, after it has asked another to poll. In two runs the median second went from 11.5 to 5.2 ms, and from 9.6 to 5.0. Doing so only while two loops already ran gave 8.1 and 4.5.
Small pages gave 4.6 in a run of their own. We kept huge pages, which matter more to a node with gigabytes than to this one. We had seen these spells before, and had taken them for too rare to matter without counting them.

**That was not enough.** In three alternating rounds of 30 s on another machine, beside a second cluster, the p99 of whole runs in `bulk` at 70,000 was still 8.7 to 22 ms, against the release's 5.4 to 17.
A median of seconds hides the few bad seconds that set a run's p99.

About once in 30 s, a `bulk` client still has a second with a p99 of 60 to 150 ms. In one crossing of the versions it followed the new client. We have not traced it.

## Where the time goes

In `service`, before those three cures, in thousandths of a node's CPU: applying 260, sending 218 (2.4 calls a check, at about 14 µs each), reads with their pending events 167,
admission 83, the host's steps 60, checkpoints 30, and the syncer 28. So the hand-overs that the loops removed were about a tenth of the cost, and 1.5 times the capacity can't come from them.

Not tried: one log entry for many shards, and a lock of admission for each shard. Loops still lose their cores to other threads about 15 times a second.
