# `--safe-to-stop` judges a removed namesake

State: fixed

Found by an independent tester.

**How it showed.** After a recovery, a lost node joined again under its name. The command called it safe to stop during the rebuild, and every shard stopped with it.

**Cause.** The map lists a node that was given up until its copies are rebuilt. The command took the first node of the name, which no shard needs.

**Fix.** It passes over nodes that were given up.

**Test.** `TestSafeToStopPassesOverANamesakeThatWasGivenUp` in `cmd/lately`.
