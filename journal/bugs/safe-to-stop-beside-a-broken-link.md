# A stop beside a broken link is called safe

State: open

Found by an independent tester.

**How it shows.** The link between a shard's two secondaries was broken, and `status --safe-to-stop` called its primary safe. Once that had stopped, the shard served nothing.

**Cause.** `Survey.Status` (`internal/cluster/health/cluster.go`) counts the copies that hear the primary, and never asks whether the rest hear each other.

**Lead for a fix,** untried. Use each report's `Peers[].SilentMs`, and name the link.

**Test.** `TestKnownAStopBesideABrokenLinkIsNotSafe` in `internal/cluster/health`.
