# The shape of the replication code

**Decision.** Replication is a pure state machine of our own, in the shape of etcd's raft, so the simulator runs the code
that nodes do. All of a node's copies share one lock, one log and one heartbeat to each peer. Reads take no part in that
lock, and check a published view of the copy before and after.

## The problem

A three-node cluster holds 384 copies on each node, and each gets a handful of updates every few milliseconds. Anything
done once for each copy (a goroutine, a timer, a heartbeat, an fsync) is done 384 times too often. And the code has to
run unchanged in a simulator, or the simulator proves nothing about it.

The options below were reasoned about, not built, except where numbers are given.

## A library, or our own

etcd's raft is a pure state machine, and we took its shape. We didn't take the library, because three of our rules cut
through its middle: a copy that doesn't count until it has proved its disk, an election that needs every voter, and
two secondaries that commit without the primary. Each changes how votes or acknowledgements are counted.

## One lock, no event loop

The host is single-threaded. The usual shell is a goroutine that drains channels, which adds a wake-up to every hop:
client to loop, peer to loop, fsync to loop, applier to loop. Here the goroutine that has the input takes a lock and
runs the step itself. Nothing inside a step blocks, so the lock is held for microseconds. Readers never take it: the
host publishes an immutable view of each copy, and a read checks the view before and after.

## Heartbeats that answer each other

A heartbeat and its reply in each direction are four messages for each pair of nodes in each round. But the reply needs
to say only "I heard the one you sent at *t*, and support these epochs", which can ride on the next heartbeat. That
makes two messages, and the same echo also dates a secondary's freshness and bounds the round trip for the clock
comparison. The cost is that a lease is renewed up to 100 ms later, which leaves 250 ms of slack out of 450. A new
primary can't wait for that, so it flags its heartbeat as urgent and gets an answer at once.

## What a secondary waits for

The first plan dated freshness by the primary's *applied* index. That is only right if the primary tells the host
about an apply before it acknowledges it, an ordering between two goroutines that nothing would enforce. The heartbeat
carries the *commit* index for freshness instead, which is at or above every acknowledged write whatever the shell
does, and the applied index for what secondaries may apply.

## Learners are not in the log

A learner is in no majority, so no election needs to agree on who the learners are. The primary takes them from the
map. A move is then two log entries, not three, and a failover in mid-move needs no clean-up. Every copy that isn't
made by `init` starts as a suspect, so a new learner, a wiped disk and a copy that was removed and comes back all take
one path.

## The log is the manifest

A checkpoint counts once a log record names it, and the head of the log may go once a record says so. A separate
manifest would need its own protection against being rolled back. This way the disk mark covers it.

Distrust is one record for the whole node, not one for each copy. With a record for each copy, a crash halfway through
could leave an old log just long enough to pass its mark, with half of its copies still trusted.

## Recovery starts a lineage

After `lately recover`, a copy that comes back may hold *committed* entries that the recovered shard lacks, which Raft
assumes can't happen. Recovery moves the epoch to the next multiple of a billion. A copy that hears of a higher
multiple than its own throws its state away and starts as an empty suspect. No message needed a new field.

## What we got wrong

An independent reading of the first version, confirmed by the model, found these before any of it had run:

- "Enough trusted voters to meet every majority" was 2 of 3 others when the roster had four. If that roster was still
  uncommitted, the majority that mattered was of the roster before, and one old disk during a move lost a committed
  write in nine steps. The weaker count now needs the primary's word that the roster is committed.
- For the same reason, a suspect must wait when *half* of the voters have gone back, not only when a majority has.
- A follower stayed "trusted" on the primary once any trusted acknowledgement had arrived, so a late one from its
  earlier life made its later ones count. Only acknowledgements that are themselves trusted count now.
- A primary's release of its lease cleared the promise, including the hold after a restart. But that hold may stand for
  a promise to a later epoch than the disk remembers. No release lifts it now.
