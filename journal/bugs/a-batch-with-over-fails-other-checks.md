# A batch of checks with `over` fails the small checks beside it

State: fixed

Found by an independent tester.

**How it showed.** One caller scored 1,000 cards at a time, with 8 values over 100 keys. A third or more of the same gateway's small checks, with 20 ms, failed.

**Cause.** A batch kept 64 checks unanswered, which here were 51,200 reads on the connections that the live checks use.

**Fix.** The window holds as many checks as may ask about 256 members, and at least one. None of 798 small checks then failed.

**Test.** `TestABatchsWindowCountsTheMembersOfItsChecks`.

**Cost.** Such a batch has less in flight, even if its lists are short, so it takes more round trips.
