# What a schema may change, and when a change has happened

**Decision.** An object's meaning never changes in place, so a changed rule is a new object under a new name. A change has
happened once every shard has logged it, and `lately schema apply` waits for that. A window that may lack events from before
the change is flagged incomplete.

## The problem

A fraud team changes its rules weekly, on a cluster that can't stop. The danger is a number that mixes two meanings:
edit a `where`, and for the next `keep` a counter holds some of each, and says `"complete": true`.

## Meaning never changes in place

These options were reasoned about, not built.

| option | why not |
| --- | --- |
| edit in place, and mark windows incomplete | "Incomplete" promises a lower bound. After a narrower `where`, the count is too high. |
| clear the object on an edit | A typo in a file would silently empty a rule's history. |
| versions inside one object | Every question and record would pay for a rare event. |
| **refuse, and add under a new name** | Chosen. Old and new run side by side until the new one is full. |

So under one numeric ID only `keep` and `max_members` change, and an ID is never reused. Raising a sequence's `limit`
could be safe too, but needs its own account of which answers are short; it is refused for now.

Two definitions are compared by printing both in one canonical form, with conditions and values sorted. That one printer
also makes the diff and the output of `lately schema`, so the three can't disagree, and the fuzzer checks that any
schema that parses is unchanged by printing and parsing it again.

## "Applied" has to mean every shard

At first `apply` returned once the catalog had the new version, and each shard logged it when the map reached it. I
thought that was enough, since a shard refuses updates encoded for a version that isn't its own. The end-to-end test
failed on its first run: an event acknowledged *after* `apply` had returned was missing from the new object. The client
and the shard both still had the old version, so they agreed. The window was flagged incomplete, so no promise was
broken, but nobody would expect it. Now `apply` waits for every shard.

## A minute of doubt

An event may be stamped a minute ahead, so whatever was missed *until now* can lie in a window that begins up to a
minute *from now*. A new entity type allowed for that from the start. An accepted loss and a restore didn't, and a test
showed a window that began a second after the loss claiming to be complete. All three now use the same minute.

A new type's events are missed for as long as *any* shard takes the old version. So its minute runs from a second entry, which each
shard logs once all have the version. See [the bug](bugs/a-new-type-misses-events.md) that showed the need.

## Small decisions where a guess would be a silent zero

- `not` is the exact opposite of a match, so it holds for an absent field. SQL's answer would drop events that lack the
  field from both `type: x` and `type: {not: x}`.
- `require` belongs to the schema and not to an entity, with a `where` of its own. The event that misspells `card_id`
  never reaches the card, so the card can't be the one to complain.
- `"member": null` and `""` are refused, though any other null option counts as left out. Leaving `member` out asks a
  different question, and "3 accounts on this device" would read as "yes, this account is known".
- A value in `where` is read as written, so `007` and `no` stay strings. One with a curly quote or an unquoted comma is
  refused: it would parse, and match nothing for ever.
- Event times must fall between 1973 and 5138. The present in seconds lies below that and in microseconds above, so the
  wrong unit is named, also in an import, where no lateness limit would catch it.
