# A small node refused events before any alarm

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** Nodes of 64 MiB refused events at 73% of their budget. Their bars were green until then, and the alarms began at 80% and 87%. The status spoke only of new entities, while a flood of known ones was refused too.

**Cause.** A budget under 256 MiB keeps a reserve of more than an eighth, up to a quarter. A node also goes on refusing until it is 8 MiB below that point. The alarms and the bar assumed an eighth, and nothing exported the real point.

**Fix.** A node reports the use from which it refuses, as `lately_memory_refuses_from_bytes` and in its status. The function that sets its level gives that figure.
The warning and the amber bar begin at 90% of it, and the page at 98%. For a large node those are 79% and 86% of the budget. The warning waits for one minute and not ten.

**What is left.** A flood that takes the last tenth within a minute outruns the alarm. So may the refusal of one key whose remembered IDs are about to fill a node, which spares all others.

**Tests.** `TestANodeRefusesExactlyFromTheUseThatItReports` in `internal/pressure`; `TestASmallNodesMemoryBarWarnsBeforeItRefuses` and the last case of `TestOutagesPage` in `internal/proof/e2e`.
