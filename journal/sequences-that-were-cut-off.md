# A sequence keeps one item more than it shows

**Decision.** The item past a sequence's limit is kept for its time, and a question for all of a window is incomplete if that
item is inside the window. A question with `last` is whole once it has that many. Large sequences are read in parts with
`skip`, and a set's list is a sequence with one item for each member.

## The problem

With `limit: 3` and five events, an hour's window gave three items and claimed the whole hour.

| option | verdict |
| --- | --- |
| Flag every answer that has `limit` items | Nothing to store, but three events of three would be called incomplete |
| Store the time of the newest item dropped | Exact, but items are dropped in five places, lazily, and at different moments on each copy |
| **Keep one more item** | Exact, with the same code and one number changed |

Small sequences already held a few surplus items between trims, and it was tempting to trust those after an upgrade.
But a sweep removes them, so one copy would have said whole and another not. For windows that reach back before the
switch of rules, the first option applies instead, and the digest leaves such an item out.

A client of the first release sends `last: limit` when its caller gave none, so a shard can't tell what it meant. It
gets the answer that it always got.

## Sequences over 16 MiB

Ten thousand items of 32 strings can take 330 MB. Refusing such schemas would refuse most that have a high limit, and a
larger answer would hold the shard's lock for longer. `until` nearly gives paging, but an export with dates only puts a
whole day in one millisecond. So there is `skip`.

Copying a large answer takes less time than growing its buffer. A read that doesn't fit in 64 KiB only measures, lets
go of the lock, finds the memory, and reads again.

## A set's newest members

Storing values beside all of a set's hashes would multiply a bot's 16 million members by the length of a string. The
newest N need only a short sequence from which a member's older item is removed. That is exact for late events too: a
member that fell off the end can't return with an earlier time.

Two things needed care. A sighting at the same time must move its member to the front, or a copy that still has it as
surplus disagrees with one that doesn't. And leaves that start at one time are ordered by a tie number, which assumed
that only the first leaf loses items; an item that goes back into a leaf's emptied start now takes that leaf's number.
