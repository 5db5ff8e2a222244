# After a change of fields, a changed event is a `duplicate`

State: partly fixed

Found by an independent tester.

**How it showed.** A field was added, and a saved ID came again with other values. It got `duplicate` in place of `id_conflict`. A fill from a file with amounts 100 times too high was marked complete.

**Cause.** A fingerprint covers the fields that were declared, so a true retry differs too once they have changed. `store.recognise` therefore skipped the comparison for IDs from before the change.
A fill skipped it for good, and also whenever a file lacked any field's column.

**Fix.** Under rules 4 the schema keeps its dropped fields, and a shard notes where its ID logs stood at each change of fields. An update ends with its fingerprint under each earlier version, and the
shard compares the one under which it saved the ID. So do pending events among themselves. Files and streams are still read for dropped fields, which a mapping may go on naming.
A fill compares each span of the ledger under each list of fields, and under two in turn for a span that a change divides.

A numbered chunk that came again was known by its IDs alone. It now has a digest of its times and values too, which the shard notes for good. After a change of fields, its updates' own fingerprints are compared.

**Wrong guesses.** The first version also accepted an equal fingerprint under the present fields. The seeded test showed that an event which differs only in a dropped field then passes for a retry.

**What remains.** The comparison needs the sender's values for the earlier fields. Clients of the last release don't send them, and its clusters kept no record of a drop. A true retry and a changed event then look alike, and both get `duplicate`:
from such a client, and for an ID that was saved before a change of fields under rules 3, until it is forgotten. The same goes for the rerun of an import that a new field interrupted, which has compared the files' checksums instead.
A numbered chunk also gets `duplicate` if its IDs are forgotten, and the upgrade or a change of fields lies between its two tries.

**Tests.** `TestAChunkThatComesAgainWithOtherValuesConflicts`, `TestAnEventIsComparedByTheFieldsThatItWasSavedWith` and the others of `earlierfields_test.go` in `internal/engine` and `internal/tools/history`, `TestADroppedFieldIsReadButNeverRefused` in `internal/ingest`,
and `TestAChangedEventConflictsAfterAChangeOfFields` in `internal/proof/e2e`. `TestKnownAnOldClientsChangedEventConflicts` and `TestKnownAChangedChunkConflictsLongAfterAChangeOfFields` in `internal/engine` show what remains.

**Cost.** Once the fields have changed, each update is 10 bytes longer for good, and takes 7 more bytes and one more hash for each change that touched a field of its event. A retry that leaves out a dropped field is a conflict.
A fill refuses some true files: one that lacks a column which the saved events had, or whose events reached a shard out of order across a change of their fields, or across two changes within one span, or had a field that was dropped under rules 3. `--since` accepts those, and compares no values.
