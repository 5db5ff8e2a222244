# A running consumer never fed a new entity type

State: fixed

**Found by** an independent tester of streams.

**How it showed.** An entity type was added while a consumer ran. Later records never reached it, and its windows were 0 and complete. If the old schema took none of the
records, the consumer kept it for good, and sent them all to the dead letters or stopped.

**Cause.** A consumer's session keeps one schema until a shard refuses its version. But only a command with updates named a version. To the new type's shard the old
schema gave no updates, so it got a bare "advance", and passed the records. When another shard made the consumer start again, this one already had their offsets.

**Fix.** From rules 4 on, an advance names the schema's version too, and a shard with another refuses it. The fence is exact: whatever a shard passed before its own change
lies in the time that the new type is incomplete for. Before the consumer calls a record invalid, it asks a shard whether its version is still the present one.

Polling the map would be wrong. The map may be 30 s old, and heartbeats pass the records meanwhile.

Two first tries failed. An empty batch, as the question for the version, is malformed to a shard, so the question carries one made-up ID. And `errors.Is` matches an API
error by its code, so it would have taken any `unavailable` for a changed schema.

**Sibling.** A look-up of late records' IDs under an old schema was tried again for 30 s before the session started anew. It now ends at once.

A consumer of an earlier release names no version, and keeps the bug. Refusing its advances would stop it in the midst of a rolling upgrade, so the changelog says to
upgrade consumers before adding an entity type.

**Tests.** `TestNoShardPassesRecordsThatWereReadWithAnOldSchema` and `TestARecordThatOnlyTheNewSchemaAcceptsIsNoDeadLetter` (`internal/tools/backfill`).

**Cost.** Every change of the schema restarts each consumer's session once, also on an idle topic. A fetch with an invalid record costs one more read.
