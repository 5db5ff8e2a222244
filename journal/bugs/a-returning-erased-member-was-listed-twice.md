# A returning erased member was listed twice

State: fixed

An independent tester found it in release 1bcdac62. After a key was erased, its next check listed both its new item and the blank of its old one. That pushed a true member out of `last: N`, trusted, until the event was saved.

**Cause.** A write matches a member with its blanked item by the hash that the blank keeps. A read that counts pending events compared the items' bytes.

**Fix.** Both go by `memberOfItem`. So do the overlay's own totals, which may hold a blanked and a plain item of one member. Blanks that early rules left without a hash no longer count as one member.

**Cost.** Once a shard knows of an erased key, a list with pending events hashes each of its items twice in a read.

**Tests.** `TestAKeptOverlayAnswersAsItsEventsWouldOnceApplied`, in each of its four seeds.
