# A move to memory split a busy entity's groups

State: fixed

Two independent testers found it in release 1bcdac62. After a schema changed some object's `store` from `disk` to `memory`, checks of a key with many pending events listed a group twice, counted
4 countries as 8, or missed a member of a set. The answers were trusted. It showed in 11 of 11 moves.

**Cause.** A busy entity keeps its overlay from one read to the next, and the overlay's totals are keyed by pointers to the schema's objects. The last merge of a move gives the
copy another parsed schema, with no log entry. The overlay started over only at entries that it couldn't foresee, so it looked the new pointers up among the old ones.

**Fix.** The parsed schema is part of the state that an overlay compares before it trusts its totals. Raising the shard's count of unforeseen changes in the merge would
work too, but the next place that replaces the schema would have to remember that.

**Cost.** One comparison of pointers in each read of an overlay.

**Tests.** `TestAKeptOverlayAnswersAsItsEventsWouldOnceApplied` keeps one overlay over every kind of object, beside merges, moves, erasures, loads, repairs and changes of the schema.
It compares each answer with that of a copy which has applied the pending events. The earlier tests made a new overlay after each such change.
