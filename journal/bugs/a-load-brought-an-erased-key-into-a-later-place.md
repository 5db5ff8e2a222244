# A load brought an erased key into a field that a check had given since

State: fixed

An independent tester found it in release 1bcdac62, while the other fixes were made. An account was erased, and a check then gave `payee` as an account's key. A snapshot from before the erasure put the account into other entities' rows and keys. An import kept it out.

**Cause.** A load relied on the blocklists, which have only the fields of the erasure's time.

**Fix.** If the table holds a field that a check gives as a key, and anything was ever erased, the load asks the keys' own shards as an import does. It puts the erased ones on the blocklists first, or refuses an undated snapshot.

**Cost.** Such a load sends a lookup for each distinct key of each batch. That wasn't timed. A stream's backlog had [the same bug](a-backlog-brings-an-erased-key-into-a-later-place.md).

**Tests.** `TestASnapshotBringsNoErasedKeyIntoAFieldThatACheckHasGivenSince`.
