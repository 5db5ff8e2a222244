# One mark for every missing event

**Decision.** Whoever knows that an entity lacks an event says so in the shard's log, with one command. A shard keeps such marks in three tiers: single events, periods of an entity or of one of its objects, and a filter.
A correction or a stream can now [end a mark with no repair](gaps.md).

## The problem

A shard listed 2,048 events that senders had given up, and put the rest into one Bloom filter with one period. That had three faults.

- One bot's burst pushed everybody else's marks into the filter, where saving an event no longer ends its mark.
- Streams and underivable fields were to be marked too. Those come as a steady trickle, so the filter would fill, and its period would always reach the present. Every window of every entity would then be incomplete.
- A mark flagged all of an entity's objects. A shopper whose order overflows one sum could have switched off all of a merchant's rules.

## Options

None but the last was built.

| option | why not |
| --- | --- |
| A note for each entity, as a repair's doubts are | Exact at any number, but unbounded. Events are given up when memory is short, and a note takes about what a small entity does. Copies also sweep notes at different moments, so no bound could count them alike. |
| Notes for known entities, and a filter for the others | The filter still claims known entities, unless a read can tell that the entity was known at the time. Copies don't agree on that. |
| A chain of filters, each with its own period | 3 bytes an entity, but no repair or erasure of one entity could end its mark. |
| **A sorted list of spans between the events and the filter** | Up to 2 MiB a shard. Only a repair, an erasure or time ends a span. |

## The rules

- When the list of events is full, the entities with the most marks give way first. A bot's burst becomes one span, and displaces nobody.
- Spans that are less than a minute apart are joined, and an object has at most 16.
- The filter takes the oldest spans, so its period ends well before the present. In the test, after 200,000 marked cards in 40 minutes, none of 5,000 other cards had a 10-minute window flagged.
- A sender builds its command from the same list, so its memory is bounded in the same way. Under rules 5 it puts the spans into the filter.
- A repair ends the spans of single objects when it begins, and not when it ends. Its own events may bring them back.

## A wrong guess

Inserting spans one by one seemed cheap enough. In a full list it took 30 µs each, so one command could have held its shard for a quarter of a second. A command's spans are now merged in one pass.

## Dead letters flag busy entities

In a tester's run, 10 invalid amounts among 100,000 events flagged 47 of 500 answers about merchants, and none of 500 about cards. The aim was 1%. Busy merchants get dead letters in proportion to their traffic, and are asked about as often.
No option but the present one was built.

| Option | Why not |
| --- | --- |
| Flag only the objects that use the bad field | The others lack the event too, so their counts would be short and complete. |
| Save the event for the objects that don't use the bad field | A live call and a file reject that event whole. Its corrected resend would then reuse an ID for other values, and become a dead letter. Sums would stay flagged anyway. |
| Flag only if the share of missing events is large | A threshold never shows that an answer is complete. |

The flags are true, so they stay [until the record is corrected](gaps.md#corrections).
