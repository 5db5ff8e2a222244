# After the archive has moved, the loss of the standby alone stops the region

State: fixed

Found by an independent tester, in the change that added the lease between regions. No release had it.

**How it showed.** The nodes were given a new `--archive`, as for a change of key. The status was clean. The standby was then turned off, and 20 seconds later every check and write failed.

**Cause.** An archive renews a lease only if it has the standby's announcement, which was in the old location.

**Fix.** When the catalog's primary finds its timeline without an announcement, it gives that lease back. The standby's catalog records this, unless a promotion has begun, and only then is the standby released. A promotion from the old location, whose catalog still shows the lease, asks for the operator's word. Once `lately standby` follows the new location, the region takes a new lease.

The nodes can't copy the announcement, since a promotion would put its claim in the old location, and both regions would serve. A warning alone would leave the stop in place.

**Test.** `TestARegionWhoseArchiveHasMovedOutlivesItsStandby` in `internal/proof/e2e`.

**Cost.** A move while the standby is off still stops the region until `lately release`, since the standby may have been promoted from the old location. If the primary dies between the two steps and the announcement returns first, the region keeps a lease on which no promotion relies, and `lately standby` warns that it holds none.
