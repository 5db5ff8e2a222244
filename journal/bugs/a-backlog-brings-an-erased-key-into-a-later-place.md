# A stream's backlog brought an erased key into a field that a check had given since

State: fixed

**Found by** the author of [the fix for loads](a-load-brought-an-erased-key-into-a-later-place.md).

**How it showed.** A key was erased while a stream was behind. A check then gave another field as that key. The backlog stored the key in that field, until the erasure was run again. A late live event could do the same.

**Cause.** Streams and live events rely on the blocklists, which knew only the fields that the erasure had searched.

| Option | Verdict |
| --- | --- |
| Have the consumer ask each key's own shard, as a load does | It misses live events. And the consumer would wait for room on a blocklist that has none until the stream has caught up. |
| Have each lookup try the type's own field too | It adds a search to every update, and would go on blocking a field after its check is removed. |
| Keep all earlier events out of such objects, as for a field that has returned | One erasure would cost the whole backlog. |
| **Copy the entries when the schema changes** | Chosen. The shard then has what an import would have put there, and the hot path is as it was. |

**Fix.** From rules 8 on, `blockInLaterPlaces` does that. An entry's hash is that of its value, mixed reversibly with its field, so it can be moved to another field without the key.
If the list has no room for all, only the entries that a running stream or a late event can still meet are copied, and a new stream must start after the others. If even those don't fit, or the field's type is not the key's, the third option applies, with its flag.

**Cost.** An entry doesn't show its field, so all are copied, and each such change of the schema doubles the list, up to its usual limit. Old erasures may thus leave it sooner. A check that was added before the upgrade to rules 8 gets no copies.

**Test.** `TestNoEarlierEventBringsAnErasedKeyIntoAFieldThatACheckHasGivenSince` in `internal/tools/backfill`.
