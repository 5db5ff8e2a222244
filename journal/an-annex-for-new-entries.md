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

## Wrong guesses

- **That any committed entry would do as a base.** The first rule's story shows why not. So a new primary must already know of such an entry, and it can't learn of one once n1 is dead.
- **That only primaries commit.** One of the first 1,200 seeds with long loads stopped: a stand-in had committed an entry by a tail exchange, and trimmed its log past the last flagged commit. Such a commit is in two logs, and now counts.
- **That a committed entry is on a majority.** The model's new check failed with no annex at all: while four voters become three, two may commit. What holds is that every majority has a copy with the entry.

## What it costs, and what it leaves

- The copy's node trims no log while it has an annex. An annex stops growing once the log has two thirds of the disk's room, or 8 GiB, and writes then wait for the load as they used to.
  A disk that the state alone nearly fills may so have too little room for the last checkpoints, until n1 is back.
- Writes still wait for the load under rules 7, if the failure comes between logging a change of voters and committing it, or if n2 has restarted and not heard from a primary since.
- A copy whose machine has rebooted, or whose disk is new, gets no annex. It must catch up before it counts, so that is still [a second failure](../docs/guarantees-in-detail.md#when-a-shard-waits).
- `lately recover` with n3 alone drops the annex, since it has no state to apply it to. Those events lie within the loss that it marks.
