# The status page misleads whoever is on call

State: fixed

Found by an independent tester, in Chromium, in release a680ff8b. Every answer on the page was right.

| how it showed | cause | fix |
| --- | --- | --- |
| Memory bars were green while new cards were refused. | [An earlier fix](five-faults-of-the-status-page.md) lowered the meter's `high` below its default `optimum`, which makes high values the good ones. Its test compared attributes. | The optimum is 0. The test reads the pixel's hue from a screenshot. |
| Twelve merchants at 120 payments a second hid a card at 100. | A node listed its ten busiest entities, and the page the ten busiest of those. | A node also lists the five busiest of each type. The page filters by type, and shows up to 100. |
| A promoted cluster's incomplete answers said "restored from a backup". | Restores and promotions leave the same kind of gap, and an answer has no room for another code. | The reason names both. The vouch that is due [has a note](the-status-hides-a-due-vouch-and-repair.md). |
| After that fix, a second tester found its headline still green, as was that of a cluster with marked shards or a stalled stream. | The condition is only about copies. | The status has `lacks_events`, which adds a sentence to the summary and makes the headline amber. The condition stays, since scripts wait for `healthy` before they stop a node, and a gap can last for days. |
| During a promotion, the old region said that its lease had run out, above "12 healthy", and advised `lately release`. | A node knew that its standby had refused a renewal, and didn't report it. Shards were judged without the lease. | A refusal, or a claim in the archive, makes the status say that the region is being replaced. A shard waits if its primary has no lease. A region that is cut off from both still can't know. |
| With `lately standby` stopped, a note pointed to that process's metrics for the lag. | The status dropped the last report. | The lag is that report's plus the time since. It is a figure on the page, and `standby_lag_ms` in the status. Nodes that have restarted since have no report, and give none. |
| At 390 px, six of twelve nodes showed, without zones. | The list scrolled inside the page, and phones hide scroll bars. | It has its full height there, with zones. The heading counts the nodes. |
| A click on a hot device answered 0. | It asked about the type's first object. | It asks about all of them, each over its `keep`. |
| A named check ran with the time `banana`, and said that a number had overflowed. | An event that isn't saved needs no valid time, which callers may rely on. | The page refuses it, in the words of the command line. |
| Three members of six were listed without comment. | | A caption says that they are the newest. |
| A click on a hot key scrolled the list from under the pointer. | The question always scrolled into view. | It does so only where it lies below the list. |
| An answer stayed under a window that a new schema had changed. | Only typing removed it. | So does a new schema. |
| The keyboard couldn't reach a shard's details. | | The grid is one stop for Tab, since it may have thousands of cells, and the arrow keys move in it. |

**Tests.** `statuspage_oncall_test.go` and `statuspage_follow_test.go` in `internal/proof/e2e`, and `TestBusierMerchantsHideNoCard` in `internal/requests`.
Those of the bars, the long list and the twelve nodes change the status on its way to the page. The promotion is a real one.

**Cost.** A node's report has up to five more entities for each type.
