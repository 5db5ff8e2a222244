# After a change of fields, a changed event is a `duplicate`

State: fixed

Found by an independent tester.

**How it showed.** A field was added, and a saved ID came again with other values. It got `duplicate` in place of `id_conflict`. A fill from a file with amounts 100 times too high was marked complete.

**Cause.** A fingerprint covers the fields that were declared, so a true retry differs too once they have changed. `store.recognise` therefore skipped the comparison for IDs from before the change.
A fill skipped it for good, and also whenever a file lacked any field's column.

**Fix.** Under rules 4 the schema keeps its dropped fields, and a shard notes where its ID logs stood at each change of fields. An update ends with its fingerprint under each earlier version, and the
shard compares the one under which it saved the ID. So do pending events among themselves. Files and streams are still read for dropped fields, which a mapping may go on naming.
A fill compares each span of the ledger under each list of fields, and under two in turn for a span that a change divides.

A numbered chunk that came again was known by its IDs alone. It now has a digest of its times and values too, which the shard notes for good. It also says what that digest was before each change of fields, so the shard compares the one of the version that it noted.

**Wrong guesses.** The first version also accepted an equal fingerprint under the present fields. The seeded test showed that an event which differs only in a dropped field then passes for a retry.

**Second fix.** The first left the bug for clients of 18b4357, and for any client while the cluster had rules 3. Those clients are now refused in the handshake, and
[a cluster serves nothing under rules 3](../serving-only-the-last-release.md).

**The limit.** In data that was saved under rules 1 to 3, a true retry and a changed event both get `duplicate`, and the first event stands:

- for an ID that was saved before a change of fields under those rules, until it is forgotten;
- for a numbered chunk that those rules took, or that a client of 18b4357 sent, once its IDs are forgotten.

The rerun of an import that a new field interrupted isn't compared either, but has compared the files' checksums.

**Why the shard can't tell.** Say that `note` is added after `e1` was saved with the shop s1. A true retry has s1 and a note, which the first try had too, undeclared. A changed event has the shop s2 and no note.
Neither fingerprint equals the saved one, a hash of 24 bits can't be taken apart, and an update has no other trace of a field that no object uses. Only the sender can hash the earlier fields, and 18b4357 doesn't.
Under rules 3 no sender can, since the log's entries must suit that release's nodes, and its catalog kept no record of a drop. Of a chunk that it took, only a digest of the IDs is left.

**Why it doesn't say so.** The true retry is the usual one of the two, as producers send a field before the schema declares it, and it would get the same reply.
18b4357's client took any outcome that it doesn't know for a rejection, and retried each one that means `unknown` until its time was up. It then reported a saved event as failed, or marked a check's event as missing.
A present client could report `unknown`, but the programs that call it by HTTP are told to send such an event again, and would get `unknown` until it is too late. A loader would never get past such a chunk.

A narrower fix was weighed and not built. The shard would tell present clients of a mismatch, and they would report `id_conflict` for an event that has no undeclared field and none that was ever added.
That fails no retry, but covers few events of a schema that has grown, and needs an outcome that each node must hide from earlier clients.

**Tests.** `TestAChunkThatComesAgainWithOtherValuesConflicts`, `TestAChunkIsComparedByTheFieldsThatItWasTakenWith`, `TestAnEventIsComparedByTheFieldsThatItWasSavedWith` and the others of `earlierfields_test.go` in `internal/engine` and `internal/tools/backfill`, `TestADroppedFieldIsReadButNeverRefused` in `internal/ingest`,
and `TestAChangedEventConflictsAfterAChangeOfFields` in `internal/proof/e2e`. `TestOldReleasesClientsAndNodesAreRefused` there shuts out the clients that send no earlier fingerprints, and `TestAChunkThatRules3TookCountsOnce` in `internal/engine` pins the limit.

**Cost.** Once the fields have changed, each update is 10 bytes longer for good, and takes 7 more bytes and one more hash for each change that touched a field of its event. A chunk takes about 6 bytes for each such change. A retry that leaves out a dropped field is a conflict.
A fill refuses some true files: one that lacks a column which the saved events had, or whose events reached a shard out of order across a change of their fields, or across two changes within one span, or had a field that was dropped under rules 3. `--since` accepts those, and compares no values.
