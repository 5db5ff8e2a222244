# The order of a shard's IDs tells a return from a resend

## The problem

A row goes from failed to pending and back, and its events' IDs are made of its key and outcome. [The third event was dropped](bugs/an-outcome-that-returns-is-dropped.md) as a duplicate.
But a connector's resend is a duplicate too, and so is an event that a check has saved. Those must flag nothing.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Flag every update that is a duplicate | Each restart of a connector would cost a repair. |
| Call the mapping ambiguous | It is the manual's own, and sound for outcomes that only move forward. |
| Compare the two events' times | A shard keeps no time with an ID, and a row's own time may never change. |
| Keep the rows' recent changes in the consumer | A rebalance loses them, and a busy topic outgrows any bound. |
| Give a return an ID of its own | Its resend would get the plain ID once the first event's is forgotten, and count twice. |
| **Ask the shard which of the update's two IDs it saved first** | It needs no new state, and any consumer gets the same answer. |

## The rule

A shard keeps IDs in the order in which it saved them. A resend leads from an earlier ID to a later one, and a return leads back to an earlier one.
The consumer asks and marks before it sends, so a crash can't leave the event dropped and unmarked.

After failed, pending, failed, another step to pending looks just like a resend. A mark that reaches `remember_ids` ahead would cover it, but shards take no marks of the future.
So a duplicate update is also marked if its entity has a recent mark. [That spreads](bugs/one-return-flags-the-cards-of-resent-rows.md) only to the event's entities that have one too, or whose key has changed.

## Needless marks

Three rare cases mark an entity that lacks nothing:

- A check saved the later outcome before the stream brought the earlier one.
- A resend's two IDs lie in different tables, since one came in a backlog. Their order is then unknown.
- A resend meets an entity that has a recent mark for another cause.

If [no entity can be asked about the earlier ID](bugs/a-return-without-an-earlier-id-is-dropped.md), every resend is marked.
