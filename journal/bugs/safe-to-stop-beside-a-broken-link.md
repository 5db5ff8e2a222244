# A stop beside a broken link is called safe

State: fixed

Found by an independent tester.

**How it shows.** The link between a shard's two secondaries was broken, and `status --safe-to-stop` called its primary safe. Once that had stopped, the shard served nothing.

**Cause.** `Survey.Status` (`internal/cluster/health/cluster.go`) counts the copies that hear the primary, and never asks whether the rest hear each other.

**Fix.** A node is safe to stop only if one of each group's other working voters hears, and is heard by, a majority without it. The reason names the link.

**Test.** `TestAStopBesideABrokenLinkIsNotSafe` in `internal/cluster/health`.

**Cost.** None. A link counts as broken once it has been silent for longer than a failover.
