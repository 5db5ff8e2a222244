# A stream's backlog brings an erased key into a field that a check has given since

State: open

**Found by** the author of [the fix for loads](a-load-brought-an-erased-key-into-a-later-place.md).

**How it shows.** A key is erased while a stream is behind. A check then gives another field as that key. The backlog stores the key in that field, until the erasure is run again.

**Cause.** A stream relies on the blocklists, which know only the fields that the erasure searched.

**Fix.** None has been tried. The consumer would have to ask each key's own shard, as a load now does.

**Test.** `TestKnownAStreamsBacklogBringsAnErasedKeyIntoAFieldThatACheckHasGivenSince`.
