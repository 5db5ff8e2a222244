# Alerts from a stream

**Decision.** A consumer checks each record with an ordinary check that saves its event first. It takes a partition in waves of records that share no entity, and writes a wave's alerts
before any shard's offset passes it. The shards' offsets are then the only state, and a repeated check counts the same records of its partition. Whatever can't be judged is sent as `undecided`.

## The problem

For events that come from Kafka nobody ran a check, so a team kept a stream job for its alerts. The hard part is that a check reads the present. "A success after three failures" is true for
one record, and false as soon as the next is saved. A consumer reads thousands of records at once, is killed, and races with its successor.

## Options

All but the last were only reasoned about.

| Option | Why not |
| --- | --- |
| Save the fetch through the stream, and then check without saving | Each check counts all later records of the fetch, so the rule above never fires. `exclude_event` is always in doubt, and the alerts need an offset of their own. |
| Count the event without saving it, alert, and then save | Two partitions with one card both see five attempts and their own, and nobody sees the seventh. |
| Evaluate in the shard, as it applies the record | A check spans shards. |
| A check that saves after, for its shorter wait | A failover flags its answers, and an event that it gives up flags the entity. |
| A check that saves first, with each record waiting only for the earlier ones of its keys | It loses no alert, if a record's alert is written before its successors are checked. But after a crash the whole fetch is checked again, with later records saved, and records that never met the condition now do. |
| **Waves, each passed by the shards before the next is checked** | Chosen. It costs a second commit for each wave, and needs no scheduler. |

Dead letters already had the rule that a record is dealt with before any shard passes it. Alerts share that, and the code that writes them.

## What the waves alone get wrong

Each of these is in a test of real processes, which fails without its cure.

- **A paused consumer wakes with records in its socket.** Its successor has saved later ones by then. Without a cure, the seventh record of a card was reported as met, with a count of 12. So before it writes an alert, a
  consumer asks the record's shards for their offsets. If none has passed the record, no later wave can have begun. If one has, the alert has been written.
- **The schema changes between reading and checking.** The consumer has read only the old version's fields, and a client follows the cluster to a new version by itself. It would save the event without a new
  field, and the record, read again, would conflict with it and stop the consumer. Such a check now fails in place of following.

`--disjoint` is refused beside `--check`. It lets a shard drop the IDs of other paths when a stream is far behind, and the checks are such a path.

## A bot must not hold the stream up

One key's records take a wave each, and a stream that is a minute behind makes everybody's answers incomplete. Our first plan was to check a late fetch's records all at once, and flag those
that raced. But after a crash the successor would check them in order, with the later ones saved, and trust the result. So a consumer that is short of time checks only a key's first record in each
wave, and saves the others unchecked. They are `undecided`, and the invariant has no exception.

That was not enough, as [a trial with a bot](bugs/a-bot-used-up-its-neighbours-alerts.md) showed: turns are now counted for each key. A window is also [measured from its record](bugs/a-late-record-missed-its-alert.md).

## Speed

`BenchmarkAlerts`, with 16 partitions, on an Intel Xeon (family 6, model 207) that is shared with other work. [The manual](../docs/interfaces-speed.md#decisions-and-alerts) has the figures of quiet cores.

On busy cores, one key in each partition got 22 records a second. A stream's commands wait for the node's next round, since no caller is blocked on them, and here one is. Marking
them as urgent gave 34 a second, in one run each. What remains is two commits in a row, each with its fsync on two copies. The second could go only with an offset that travels inside the check's own command.
