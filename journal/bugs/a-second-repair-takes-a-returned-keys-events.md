# A second repair took a returned key's events from its group

State: fixed

**What happened.** A key had returned before its erasure was repeated. A repair of the open bucket ended the doubt that the repeat had left. The key paid again, and another repair of that bucket followed within the hour.
In a counter by a field, some of the key's later events then stood in the group without a value, or in none. The answer was complete. No release has such counters.

**Found by** a throwaway seeded test, which mixed erasures as of earlier times with many repairs of open buckets, and compared six counters with a list of the events. It failed in 5 of 300 seeds.
[The test of the whole](../one-test-of-the-whole.md) seldom repairs one open bucket twice.

**Cause.** A key's first event after its cutoff [moves the split's notes of its group](a-returning-key-keeps-its-erased-totals.md) to the group without a value, since they are all of erased events. It doesn't while a repeat's doubt is open.
So once the repair had ended that doubt, the next event passed for the first, and moved notes of later events.

**Fix.** No notes move for a cutoff that lies before the split's start, since none of them can be erased. The repair that ends the doubt always moves the start past the cutoff. 1,500 seeds then passed.

**That was not all.** With blocklists that fill up, 1 of 900 seeds failed again. The key had returned while it was off the blocklist, so no event had counted as its first. A repeat put it back, and left no doubt, since a set had kept the erasure in a note.
The next event then moved all notes. An event now moves only the minutes up to its cutoff's, so the guess about the first event matters only for that one minute, and a key leaves the blocklist only once that minute has settled.

A third bug had the same cause, and [its fix](a-repair-loses-a-returned-keys-erased-events.md) replaced both of these.

**Tests.** `TestRepairsOfAnOpenBucketLeaveAKeyItsEventsAfterARepeatedErasure` and `TestARepairOfAnOpenBucketLeavesAKeyItsEventsFromWhileItWasOffTheBlocklist`.
