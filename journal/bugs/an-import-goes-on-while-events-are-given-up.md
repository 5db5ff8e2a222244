# An import goes on while live events are given up

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With half of the nodes' time stolen, an import saved 750,000 rows while clients gave up the events of checks.

**Cause.** A node that is behind still admitted a chunk every 100 ms, so that no import stops for good. That came to as many updates as all the checks had.

**Fix.** While a node refuses live writes for want of time, or is short of time and gets updates that can yield no longer, it admits one chunk a second. It refuses the others at once, so the marks of given-up events don't wait behind them.

**Test.** `TestImportsAllButStopWhileLiveEventsWaitUnsaved` in `internal/flow`.

**Cost.** An import gives up on a chunk after a minute, so an overload that long may end it. It then has to be run again.
