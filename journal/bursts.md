# Bursts, and events that are pending

The transfers and the primaries' marks of this page have since been [replaced](one-operation.md).

**Decision.** An event that a check has counted goes on counting until it is saved. Where that can't be done, the answer says so. The primary keeps
such an event while its sender tries, and hands it to its successor. A sender that gives it up has its windows marked incomplete, in the log.
[Guarantees](../docs/saving-after.md#bursts) has the promise, and [an earlier page](save-after.md) the design that this one repairs.

## The problem

At commit 063c2de, only one primary in one epoch, with one schema and room for writes, stopped a burst. With 50 attempts against a limit of 10 on three
nodes, these got through, on answers that said `complete: true`:

| | approvals | cause |
| --- | --- | --- |
| `exclude_event`, saving first | 21 to 50 | It asked before it saved, and saw only what was durable |
| memory is full, and 4 attempts come each second | 50 | A refused event was forgotten after 2 s |
| a planned stop, or a crash | up to 20 | Only the old primary knew the refused events |
| a change of the schema | up to 18 | Pending updates of the earlier version were not counted |

They are one fault: something that a check had counted vanished before it was saved. So the fix is one rule, and each cause is a place where it is kept.

## Refused events

| option | why not |
| --- | --- |
| Keep them for 2 s, and then flag their entity for the length of its windows | A flag can't tell that the event was saved after all. A short overload would flag its cards for a day |
| The primary saves them itself, once it can | A check that fails may have told its caller that nothing was saved |
| **Count them for 40 s, and then rely on the sender** | The sender tries for 30 s. By then it has saved the event, or logged a mark that outlives the primary |

A node spends 16 to 32 MiB on them. Past that it drops the oldest into a Bloom filter of entities, whose checks are incomplete for 40 to 80 s. It drops the oldest
because a check that excludes its event has it kept for a moment even when all is well. Dropping the newest would flag every such card during a flood.

Marks in the log have the same problem, since events are given up by the thousand just when memory is short. The shard's list of losses merges its oldest into one
for all entities, so 65 marks would have flagged a whole shard. A record for each would grow without bound. So there are 2,048 exact marks, and a filter of 32 KiB.

## A new primary

A primary that hands over could hold its checks while it drains its log. That adds a round or two to their wait, and does nothing for the events that it refused earlier. It sends
its successor what it has kept instead, in a frame just ahead of its release. The successor waits for nothing: until that frame comes, it is like a primary
after a crash, and its answers say `may_miss_concurrent` for 3 s. So a lost frame, or a list that a reader holds at that moment, costs only a flag.

Two details were easy to miss. The preferred primary often takes a shard back within those 3 s, so a successor inherits what is left of them. And a cluster's
first primary has nothing to miss, which it knows since its shard has no schema yet.

Three seconds were too few after a crash with full memory. An outside check found 670 short answers without the flag, because senders retry refused events slowly, for 30 s.
Having clients resend them on news of a new primary left 96, since a quiet client hears that news late. Keeping the flag while the new primary refuses writes left none, but would
end too soon if memory were freed first. So each copy also remembers when heartbeats last showed its shard short of room, and as a new primary flags answers until 33 s after that.
Having secondaries keep the refused events would need no flag, but would triple their memory just when it is short. One gap is left: a copy that was cut off or restarted
during a shortage on the old primary alone doesn't know of it.

## A change of the schema

A shard remembers its last eight schemas, outside its snapshots, and counts an earlier version's update in the objects that it still has. A check that excludes its event has
a second problem: it must ask again, and its event may be saved by then. We considered having the node remember each such answer, which costs every check and ends at a failover.
Instead the client keeps the answers that it has and holds the event's retry back, and a primary refuses an event of a schema that it has yet to apply.

## One process that is both sender and primary

A node that takes a check over HTTP leads a third of the shards on three nodes. Killing it lost events that had been called `pending`.

| option | why not |
| --- | --- |
| Wait for the commit | That is saving first. Only a cluster of one node does this |
| A secondary keeps the update, and proposes it if it wins | The other may win, or the old primary return. Nobody could encode it for a new schema, or log its ID |
| Another node sends the event too | It doubles the writes |
| **Another node holds the request, and sends it if the first is silent for 500 ms** | It costs a round trip, which a busy node's checks share |

The standby is then an ordinary sender, so the replication protocol didn't change. One Python caller's median check took 3.7 ms in place of 2.2 on three nodes of a busy machine,
and 4.0 to 4.7 in place of 2.0 on one node. The request path was replaced between those two builds. Gateways and Go clients pay nothing. On one node it first took 10.7 ms,
with a p99 of 44, until the event's write was marked as urgent and its acknowledgement was no longer held back. The standby was later [replaced by a wait for the commit](a-node-waits-for-its-own-commit.md).

## A check's cost behind a backlog

An overlay judged all of an entity's pending updates again whenever its shard changed. An [earlier try](save-after.md#an-overlay-that-survives-its-shards-changes) at running totals
lost to its balanced trees, and needed a hook in the applier. This one keeps a sorted slice of buckets for each object. It needs no hook, because the shard's log of IDs already says
what was applied since the last read. A set adds 1 in the bucket where a member is last seen, and takes 1 from the bucket where the stored set last saw it, so its window is a sum too.

These are the µs for a card's five questions in the engine, when one update is applied and one arrives between two reads. That is the old overlay's worst case, since a
saturated node answers several reads between changes. The machine was busy.

| pending updates | 600 | 4,000 | 6,000 |
| --- | --- | --- | --- |
| judged anew | 251 | 2,694 | past its limit |
| running totals | 4.8 | 7.9 | 9.8 |

The usual read, with one pending update, pays for it: 0.9 to 1.2 µs in place of 0.75 to 0.95. An overlay is still built anew twice a second, which bounds
its garbage and the time for which it counts a rejected update. Under a bot's 20,000 checks a second, reading over pending updates took 18% of the nodes' CPU.

Writes used to wait for the lock that a read holds. They now leave a copy of their bytes in an inbox, and the host only ever tries that lock.

## Who saved a duplicate

A shard recognises a resent batch by its hash, and forgot hashes after 5 to 10 s. A sender that stalled for longer heard `duplicate` of its own event. Remembering every batch for 30 s
takes memory in proportion to the load, and saying `saved` when in doubt would break the rule that a retry gets `duplicate`. So a shard keeps at least its last 4,096 batches,
however old, and where the first try may be older than those, the result is `unknown`.

## What the tests found

- Our first test of a planned stop passed on the old code. It judged only the limit of 10, and a handover rarely falls within a burst's first ten attempts. It now judges every limit.
- On its first run, `lately verify`'s new verdict found pending events lost without a flag. Their checks had forbidden forwarding, their node was then deposed, and their retries could go nowhere else.
