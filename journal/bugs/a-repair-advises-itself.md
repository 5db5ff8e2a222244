# A repair prints its own command for ever

State: fixed

Found by an independent tester.

**How it showed.** With buckets of 7 and 30 days, each repair exited with 1 and advised the same period.

**Cause.** `wholeBuckets` left out a bucket size whose common multiple with the others was large.

**Fix.** It widens each end until that fits every object, and stops at an object's horizon on the left and at an open bucket on the right.

**Test.** `TestTheAdvisedRepairFitsBucketsOfUnlikeSizes`.

**Cost.** With such sizes the advised period can be as long as `keep`.
