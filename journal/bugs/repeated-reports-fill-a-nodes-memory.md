# Repeated reports take a node to seven times its budget

State: fixed

An independent tester saw the symptom once, in release 1bcdac62. It was traced afterwards, with debts in place.

**How it showed.** Three nodes of 130 MiB shared two cores, with full memories, a flood, a bot and kills. In two runs of four, one node peaked at 892 and 982 MiB, where 530 are allowed. Its steps took up to 5 s.

**Cause.** A new primary asks for a copy's report in every Forward until it has one. A report has up to 256 KiB of debts for each shard, and the copy built another for each Forward.
They queued on the link to a primary that was short of CPU, whose queue had no bound in bytes. The collector then took most of the node's time, so still more Forwards waited. One heap profile had 425 MB of reports.

The first guess was the inbox of received frames, which was the largest part of two smaller heaps. Timing the steps showed that it held only a few hundred frames.

**Fix.** A copy repeats a large report only after a wait that grows with its size, and doubles each time. A link drops a frame with large reports or debts while 8 MiB of those are queued.
The same load then peaked at 406 to 450 MiB, in three runs.

**Test.** `TestALargeReportIsRepeatedEverMoreRarely` in `internal/proof/sim`, and `TestALinkThatIsStuckQueuesFewLargeReportsAndDebts` in `internal/eventloop`.

**Cost.** If a report of over 8 KiB is lost, its repeat comes up to 8 s later, and the shard's answers may be flagged meanwhile.
