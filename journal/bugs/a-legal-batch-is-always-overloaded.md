# An idle node refuses a legal batch every time

State: fixed

Found by an independent tester.

**How it showed.** A batch of 1,000 events for a check of 256 values got `overloaded` from a node with `--memory 512MiB`, at every try.

**Cause.** Its answers take more than the smallest budget for requests has.

**Fix.** Such a batch goes outside the budget, one at a time, as a request with a large body already did.

**Test.** `TestTheLargestBatchFitsTheSmallestBudget`.

**Cost.** None.
