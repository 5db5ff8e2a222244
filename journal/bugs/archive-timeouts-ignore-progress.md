# The archive's timeouts ignore progress, and an outage rewrites checkpoints

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** A restore over 30 Mbit/s failed after 20 s, each time. After a short outage, an archive fell ever further behind on a link with twice the speed that it needed. While it was down, a node with objects on disk wrote 880 MiB of checkpoints in 20 s.

**Cause.** A request had 20 s for a whole object, though 32 shared the link. A segment's first try had 1 s whatever its size, so each full one wasted two tries. A checkpoint that was due was tried every 500 ms, and each try first wrote it to the node's disk.

**Fix.** A Get or Put ends only after 20 s without progress, and a reply that breaks off is asked for again. A segment's patience grows with its size, and with the last upload's time. Checkpoints wait while segments fail, and back off to 32 s after failures of their own.

**Test.** `TestABacklogShrinksOnALinkThatIsOnlyALittleFasterThanTheLog` and `TestAnOutageMakesNodesWriteFewCheckpoints` in `internal/archive/ship`, which failed before, and `TestAGetOutlastsASlowOrBrokenReplyButNotAStall` in `internal/archive/bucket`.

**Cost.** A stuck upload of a full segment is replaced after 9 s, where it was after 1 s.
