# Alerts that leave a partition's order alone

A consumer with alerts saves each event through its check, many at once. Testers showed three ways in which that differed from reading the partition in order:
[entities that the check doesn't read](bugs/alerts-reorder-a-partition.md), [the members of a list](bugs/an-alert-over-a-list-misses-its-partitions-records.md), and [IDs that return](bugs/a-returning-id-gets-no-alert.md).
The promise is now that a consumer saves the same with alerts as without, and that each verdict is a plain model's or undecided. One test compares both.

## Entities that the check doesn't read

| Option | Outcome |
| --- | --- |
| End a wave wherever two records share any key | Not built. Every record of a merchant would take a turn, and past 64 in a fetch be undecided. |
| End it where they share a key and a millisecond | The tester's proposal, not built. Timestamps in whole seconds, or a database's transactions, make that the first option. |
| Save with the stream, and check afterwards without saving | Not built. The shards' offsets would pass a record before its alert is written, so a crash would lose alerts. `exclude_event` would always be in doubt. |
| **Have the check save only the types that it reads** | Chosen. The other types take exactly the path that they take without alerts, so nothing has to list which objects depend on order. |

## Members

| Option | Outcome |
| --- | --- |
| Ask about members once the whole wave is saved | Not built. It mends a missed earlier record, and makes every later one count. |
| Notice a clash afterwards, and call the record undecided | Right, and kept as the last resort. By itself it left 59 of the test's 600 healthy records undecided. |
| Treat every update of the members' type as a clash | Not built. Where each payment updates an account, every wave has one record. |
| **Read the lists first** | Chosen. No record of the test is undecided. |

## Windows

The first fix moved each window back by the record's delay, and tolerated a tenth. Flagging any cut showed that the delay itself was the wrong tool: the shard's clock is later than the consumer's by the check's own duration, so every window was cut a little.
A fixed start has no such error, and doesn't depend on the consumer's clock. Only a `keep` can cut it, and the answer's own start says when it has.

A question without a window reads all that is kept, so it is always cut. We looked for evidence that the cut part had no rows, and there is none: an entity whose rows have expired is gone.
Reading such a question as "the `keep` less 5 minutes" would have kept old conditions running, but with values that differ from a live check's. So it is refused.

## What it cost

`BenchmarkAlerts` with 100,000 records of many cards, on four cores of a crowded Xeon, alternating the versions: 46,500, 55,600 and 33,300 records a second before, and 42,700, 54,700 and 44,700 after.
The noise is larger than any difference. A check with `over` was not timed.
