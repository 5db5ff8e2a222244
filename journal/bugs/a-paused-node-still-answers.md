# A node that a test had paused still answered

State: fixed

Found by CI, on a commit that had passed the same tests on another machine.

**How it showed.** `TestThePageFollowsItsNodeAndCluster` pauses the node that serves the page, asks a question, and expects "Asking…". Once, the page showed an answer.

**A wrong guess.** The page seemed to have kept the previous answer. But it replaces that before it sends anything, in the same turn of the event loop.

**Cause.** `kill(2)` returns before the process has stopped. Linux gives SIGSTOP to one thread, which stops the others when it next runs. On a busy machine that thread waits for a CPU while the others serve. The page's failure was not reproduced, so this cause is inferred from the early return, which was. Every test that paused a node and then expected silence had the same race.

**Fix.** `dev.Cluster.Signal` waits, with `waitid`, until the whole process has stopped. No test's limits changed.

**Test.** `TestANodeHasStoppedWhenItsPauseReturns` in `internal/tools/dev`, which failed 10 of 10 times without the wait.

**Cost.** None.
