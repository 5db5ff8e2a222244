# An archive can't be restored, while the status calls it current

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** One node started without the archive's mount, or kept an old location. Or the archive was emptied just before a catalog was written, or slowly. Every restore was refused, while the status had no note and the age was under a second.

**Cause.** A write that succeeded counted as archived. Only the catalog's primary looked at the archive, and only for the newest catalog. It took a bare mount point for an emptied archive, and began again there. Its peers then named a catalog that the real archive lacked, which made readers refuse even earlier moments.

**Fix.** Every node looks for the catalog that its peers name. It writes only while it finds that, and its segments name only a catalog that it has found. The primary begins again only if none of its peers finds the catalog either. Every 5 s, each node also looks for one shard's newest checkpoint with its files, and for one page of its own recent segments. A miss makes all nodes archive everything again. A checkpoint reuses a data file only if that is still there. Nodes believe each other however they spell the location, and count as behind beside a peer with another key.

Letting any node that misses the catalog begin again was rejected: with one stray node, the cluster would upload all checkpoints over and over, and look current in between. Refusing to create the root would help neither S3 nor a mount point that is the root.

**Test.** `TestANodeWithoutTheArchivesMountIsBehindAndSpoilsNothing`, `TestAMoveToAnotherArchiveIsBehindUntilItsLastNode` and `TestNodesReplaceWhatTheArchiveLoses` in `internal/archive/ship`. All failed before.

**Cost.** About 1.3 more requests a second for each node. One lost object costs a checkpoint of every shard. The audit reads no contents, and doesn't know the segments of a node's earlier process.
