# An annex for new entries

**Decision.** If commits would have to wait for a secondary that is far behind, the primary also sends it the newest entries. It fsyncs them in a second log, its *annex*, and acknowledges them from there.
Its own log and state catch up exactly as before, and the annex is dropped once they have passed it. The code is in [annex.go](../internal/replica/annex.go) and [annexstream.go](../internal/replica/annexstream.go).

## The problem

Writes are promised to resume within 10 s of one failure. But n3 may have been away when n1 dies. Every commit then needs n3, which acknowledged nothing until it had loaded a checkpoint and the log behind it.
[A faster loader](pacing-by-late-answers.md#where-that-time-goes) had brought that to 10.1 s for 4.8 GB, and no loader can make it constant.
A node that [has no memory for the checkpoint](bugs/one-failure-beside-an-outgrown-node.md) never finished at all.

## What "saved" means meanwhile

n1 and n2 have the old entries, and n2 and n3 the new ones. So **each entry is still on a majority's disks,** though only n2 has all of them. If n2 is then lost for good and n1 returns, the two survivors must put the halves together.
The earlier sketch gave up at that point. The rules:

| rule | what goes wrong without it |
| --- | --- |
| An annex begins only after an entry that was committed without any annex. Primaries flag such commits, so a successor knows of them. | n1 acknowledges in an annex while n3 is away, and then n3 while n1 is. Only n2's log reaches the second annex's base. |
| It begins only if the copy's log lacks that entry. | The copy could itself be one of the two that have the base, and it can't relay to itself. |
| The copy votes by the annex's end, and is no candidate. | n1 returns, wins with the old entries, and overwrites saved ones. |
| A copy that has lost its primary *relays* its annex. A voter whose log ends earlier takes it into that log, in any epoch. | Nobody can win while n2 is away. |
| It tells a stand-in where the annex ends, and takes no other part in tail exchanges. | A quorum read lacks a saved event. |
| An annex commits nothing while a change of voters is uncommitted. | Two changes can remove a copy that has the old entries, and add one that hasn't. |
| It is dropped once the copy's log has passed it, or a primary flags a commit at its end. | An outgrown node would keep it, and so its whole log, for ever. |

Leases, the tail's holders and confirmations, and reads by secondaries needed no change. The first two never depended on a copy's log, and the copy's own commit index doesn't move, so it is as stale as any that is behind.
The annex is in the node's log, so it survives a restart. A primary that restarts, or a new one, finds its end as it finds a log's.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Load faster. | 13 core-seconds a gigabyte, and 0.8 s on a link of 10 Gbit/s. It moves the limit, and leaves it. |
| Let the primary commit alone. | It breaks the first promise. |
| Drop the copy's log, and begin a new one at the primary's position. | One log and no second sending. But all that reads a copy assumes that its state and its log meet. It needs a fresh checkpoint of every shard, can't fall back on the log if a data file is damaged, and leaves `lately recover` nothing. |
| An annex that is joined to the log after the load. | It saves the second sending, which is a few percent of the bytes. It needs a record that splices two logs, and fresh checkpoints again. |
| **An annex that is only ever dropped, or relayed.** | To all other code the copy is merely behind. |

## Measured

Three nodes shared 6 cores of an Intel Xeon (family 6, model 207), with 3,000 checks and 20,000 events a second. Each cell is one run. n3 returns as n1 is killed.

| what n3 lacks | longest write, a62ed3f7 | with annexes | failed checks, a62ed3f7 | with annexes | n3 was ready after, a62ed3f7 | with annexes |
| --- | --- | --- | --- | --- | --- | --- |
| all of 20 million accounts, 0.9 GB | 3.7 s | **0.96 s** | 3,029 | 0 | 5 s | not timed |
| all of 80 million, 3.4 GB | over 13.9 s, its p99; 12 events failed | **1.01 s** | 24,528 | 0 | 18 s | 19 s |
| 1.5 GB of log | 4.4 s | **0.40 s** | 2,060 | 0 | 5 s | 4 s |

    lately bench --scenario all-state-lagging --accounts 80000000 --history 1 --checks-per-s 3000 --warmup 2s --ramp 1s --duration 35s
    lately bench --scenario long-tail-lagging --callers bulk --processes 3 --tail-mb 1500 --fill-checks-per-s 80000 --checks-per-s 3000 --warmup 2s --duration 20s

The runs with 80 million didn't wait for the nodes to pack their memory. **5 and 20 GB were not run,** for lack of disk and time. The simulator's loads never end, which stands for any size.
On real processes, n3's checkpoints were also made to fail. Writes resumed within 0.3 s of n1's kill and of n3's restart. n2 was then killed and n1 started, and it had every event about a second later.

The model holds in 17 scenarios with annexes, of up to 20 million states. Five that were larger didn't finish: a change of voters or a swap with two epochs and four entries, two changes with five entries, three reboots, and an election among five voters.
The simulator passed 7,500 seeds with long loads.

## Wrong guesses

- **That any committed entry would do as a base.** The first rule's story shows why not. So a new primary must already know of such an entry, and it can't learn of one once n1 is dead.
- **That the successor always knows of one.** It forgets in a restart, and a random story on real processes then stalled. The copy that is behind has heard the flags too, and now tells it.
- **That only primaries commit.** One of the first 1,200 seeds with long loads stopped: a stand-in had committed an entry by a tail exchange, and trimmed its log past the last flagged commit. Such a commit is in two logs, and now counts.
- **That a committed entry is on a majority.** The model's new check failed with no annex at all: while four voters become three, two may commit. What holds is that every majority has a copy with the entry.
- **That a relay is like any append.** An independent tester found the rest of these within 20 minutes. Relayed entries are uncommitted, and so [stayed in memory](bugs/a-relayed-annex-fills-the-heap.md).
- **That a third of the disk is enough for the load.** [The state may need more](bugs/an-annex-leaves-no-room-for-the-load.md).
- **That the status needed no change.** It called the node that made every commit [safe to stop](bugs/a-needed-annex-is-safe-to-stop.md).

## What it costs, and what it leaves

- The copy's node trims no log while it has an annex. An annex stops growing at 8 GiB, or half of the room that the checkpoints to come will leave, and writes then wait for the load as they used to.
- Writes still wait for the load under rules 7, if the failure comes between logging a change of voters and committing it, or if both copies that are up have restarted, and not heard from a primary since.
- If n1 returns and has to load too, it can't take n3's place, since no annex may begin after entries that are only in another. Allowing that needs chains of annexes, and a copy that relays to itself.
- A copy with an annex [takes no receipt](bugs/a-copy-that-is-behind-takes-no-receipt.md).
- A copy whose machine has rebooted, or whose disk is new, gets no annex. It must catch up before it counts, so that is still [a second failure](../docs/guarantees-in-detail.md#when-a-shard-waits).
- `lately recover` with n3 alone drops the annex, since it has no state to apply it to. Those events lie within the loss that it marks.
