# Taking an event back

**Decision.** A counter with `at` is a [counter by a field](groups.md), whose groups are the buckets in which events count. Inside each group, the buckets go by the events' own times. [The manual](../docs/refunds.md) has its use.

## The problem

When we tried Lately as a fraud team would, a refund was a negative amount at a later time. Once its payment had left the window, the card's sum was -1,000, and trusted. That raises a spending limit.
Sending the refund under its payment's time fails too: it is too late for a live write, and a replay would show it before it was known. No field could hold a time, so the payment's time went as an `int`, and Unix seconds in it passed unnoticed.

## Two times for one event

Everything that keeps history right goes by an event's own time: lateness, IDs, ledgers, gaps, repairs, fills and cutoffs. With `at`, an event of one period changes a bucket of another. These were the ways that we saw, and only the last was built.

| Design | A repair of the refund's day | A repair of the payment's day |
| --- | --- | --- |
| An ordinary counter, written at the field's time | can't take the wrong refund out, since it is mixed into any earlier bucket. It must flag the whole `keep`, and the cure is an export of that, up to an open bucket. | erases the later refunds, unless its files have all later events too |
| The same, with an undo log of the events that count elsewhere | exact | exact, but the log grows with events, and needs its own expiry, snapshots and erasure |
| **A number for each pair of buckets** | exact | exact |

The last needs no code in repairs, splits, fills, imports or erasures, which see only the inner buckets. The counter's own code is about 50 lines.

| Case | What happens | Why no answer is short and trusted |
| --- | --- | --- |
| A gap, or a stream that lags | It flags every window that starts before its end, whatever the window's own end. | An event never counts later than its own time, so no earlier gap can matter. |
| A field that is later than the event | The event counts at its own time. | Otherwise an event from before a gap, or from before the object was added, could belong in a window after it. |
| A new counter, and its fill | As for any counter. | A window from some time on needs only the events from then on. |
| A field older than `keep` | The input is dropped. | Keeping it would let a sender make any number of groups. |
| Raising `keep` | Refused. | The dropped inputs have recent times, and a fill brings only events from before the old horizon. It would mark the longer window complete without them. |
| Lowering `keep` | The counter keeps its room for groups. | The older groups stay until their last events expire, and would crowd out new ones. |

The engine works the group out from the field and the update's time. If the client did, a corrected event that is sent again with a later time would name another bucket than the one that it is written under.

## What it costs

A card has about one pair for each event. A large merchant has all pairs, so its cost is quadratic in the buckets: 465 numbers for 30 days, and 260,000 for 720 hours. We didn't measure the counter apart from one with `by`.
Keeping each group's total beside its table would make a question linear, since a window takes a group whole or not at all. That is the next step if hourly buckets are wanted for large merchants.

## The `time` type

A time is an int of Unix milliseconds once it is converted, so cells, fingerprints and items needed no new form. Conversion is the parser of the event's own time, which names a wrong unit. Files read such a field as they do one in `--time-fields`.
An item gives it as milliseconds, as it already gave computed times.

## What went wrong

The first test with a topic flagged the counter, because its payments had no `paid_at`. That is the guard against renamed columns, and here a rename would silently count refunds at their own time. So the guard stays, and the manual names the `--absent` to give.
