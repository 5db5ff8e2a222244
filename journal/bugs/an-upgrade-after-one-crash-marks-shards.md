# An upgrade that goes on after one crash marks whole shards

State: fixed

Found by an independent tester, before the code was released.

**How it showed.** One of three machines died with its senders during a rolling upgrade from a680ff8b, and came back. The other nodes were upgraded a few seconds later.
40 s after that, one to three of 12 shards were marked, in 3 of 3 runs. The same restarts with a680ff8b alone marked none in two runs.

**Cause.** A node reads from the record of its clean stop that it has lost no deposit. Its first heartbeat comes before its copies have views, so package `rules6` took them for gone
and forgot that. Every clean restart then counted as a second crash, for as long as the shard was in doubt about the first. The simulator missed it because its nodes publish their views before they tick.

**Fix.** That package's heartbeat waits until every copy has a view. Six runs with a crash before, during, at and after the switch then marked nothing.

**Test.** `TestCleanStopsBesideOneCrashMarkNothingUnderRules6` in `sim`, whose nodes tick first.
