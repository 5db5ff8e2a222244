# A store's caches and versions break two promises

State: fixed

Found by reading release a680ff8b, whose manual only warned of both.

**How it showed.** NFS caches a directory's listing for up to a minute by default. A region renews its lease from a listing that lacks the promotion's claim, so two regions could serve. And in a bucket with versions, pruning only hid objects, so erased keys stayed for good.

**Fix for listings.** Before it reads a directory, the bucket calls `statx` with `AT_STATX_FORCE_SYNC`. The file system then asks its server, and drops the listing if the directory has changed, which is what `acdirmax=0` does.
Reading the mount's options and refusing the lease was the other way. It would have stopped such a region whenever its standby is silent, and knows only NFS.

**Fix for versions.** The reply to a deletion says whether it only left a marker. Pruning then lists the versions in those folders, and deletes them, markers last. Once in each process, and after a failure, it goes through all of the cluster's folders, for what an earlier release or an interrupted process has left. That sweep spares versions within the retention, so an operator can still undo a mistaken deletion. A failure counts as one of pruning, which raises `LatelyArchiveFailing`.
A version in the reply to a put would be a false sign on stores that can't list versions. A sweep at every pruning would list about 1.2 million objects a node.

**Test.** `TestAListingIsCurrentOnAFileSystemThatCachesListings` in `internal/archive/bucket` mounts a FUSE directory whose listing the kernel caches by the same rule. NFS itself was not run. `TestPruningLeavesNoVersionOfADeletedObject` in `internal/archive` runs on SeaweedFS.

**Cost.** A round trip to an NFS server for each directory that is listed. A bucket with versions needs the rights to list and delete them. A store that hides versions from its S3 interface, or a replica of the bucket, is beyond the nodes' reach.
