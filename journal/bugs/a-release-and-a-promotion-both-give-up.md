# A release and a promotion that raced could both give up

State: fixed

Found by an independent tester, before release 1bcdac62.

**How it showed.** In 1 of 24 races, the region stayed sealed and the standby could open only with a gap.

**Cause.** Each side writes its object in the archive, and goes on only if a listing lacks the other's. If both have written, neither can tell whether the other has gone on.

**Fix.** Each side first writes an intent. One that then sees the other's waits for that side's object: a promotion for a second, and a release for 2.5 seconds. So the promotion wins a tie, and a side that has died holds up the other only briefly.
The two objects still decide alone, so no timer bears on safety, and programs of the seventh release can take either side.

We first sketched a release that withdraws its object. That needs a name for each attempt, since another attempt may have won, and an earlier release's promotion would not understand them.

**Cost.** One more write and one more listing in each location of the lease. Both can still give up if the archive takes over a second for a write at that very moment.

**Test.** `TestOneOfAPromotionAndAReleaseThatRaceGoesOn` in `internal/archive`.
