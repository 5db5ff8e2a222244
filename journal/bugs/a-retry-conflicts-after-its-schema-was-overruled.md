# A retry gets `id_conflict` after its schema was overruled

State: open

**Found by** an independent tester. The fields had changed once before. n1 was cut off, and the catalog was recovered there. The other side added or dropped a field, and saved 20 events that had it.

**How it showed.** After the cut the shards [took the lasting schema](a-given-up-catalog-overrules-the-recovered-one.md), and the same events were sent again. All were rejected with `id_conflict`, although each
counted. A sender that then uses a new ID counts twice. A later fill was also refused for the span of those events, until it was given `--since`. If the lost change added only an object, all were `duplicate`.

**Cause**, from the tester's reading. `noteFieldsChange` records the lost version for the IDs that were saved under it. The sender's earlier fingerprints know only the lasting lineage, so they give another
fingerprint for that version, and `fingerprintUnder` takes it as known.

**Fix.** None was tried. When the next schema is of another lineage and its fields differ, the shard could record the version of the IDs so far as unknown.

**Test.** `TestKnownARetryIsADuplicateAfterItsSchemaWasOverruled`, on real processes.
