# A hop took a ranked list for newest first

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With `over` a card's five largest payments, `reduce: latest` gave the largest payment's account, `first` the smallest's, and `until` stopped in the order of the amounts. All were trusted.

**Cause.** A reducer expects its rows newest first, and the hop added them in its list's order.

**Fix.** The hop sorts its rows by time, stably. It has at most 100, and most lists are in order already, so that costs one comparison a row.
A counter's groups have no times, so `lately schema apply` refuses `latest`, `first`, `until` and `half_life` over them, as it did without `over`. A cluster that has such a value still opens, and its status names it.

**Tests.** `TestAHopGoesByTimeHoweverItsListIsRanked` in `internal/daemon/httpapi`, and `TestAHopOverGroupsCannotGoByTime` in `internal/schema`.
