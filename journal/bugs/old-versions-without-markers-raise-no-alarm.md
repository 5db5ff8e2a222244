# A store that keeps old versions without markers raises no alarm

State: fixed, and not run against such a store

Found by a review of the code, in release 1bcdac62.

**How it would show.** Google's store keeps the old generations of a deleted object, and has no delete markers. Erased keys would stay in such a bucket, unnoticed.

**Cause.** The nodes looked for old versions only after a deletion's reply had shown a marker.

**Fix.** After deletions with no marker, pruning asks whether the bucket keeps versions, by a request that Google documents. If so it fails, which raises the archive's alarm, and says to turn versioning off.
Deleting the old generations was left alone, since that store lists them in another form, and nothing here could test it.

**Test.** `TestAStoreThatKeepsVersionsWithoutMarkersFailsThePurge` in `internal/archive/bucket`, against a scripted server.

**Cost.** One request for each pruning. Credentials that may not ask get no alarm.
