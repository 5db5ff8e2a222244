# A row that returned within one batch stayed deleted

State: fixed

**Found by** two independent testers in release 1bcdac62, with the manual's own command for tombstones.

**How it showed.** After a block, a tombstone and a block with one timestamp, the card was not blocked, trusted. Under `LogAppendTime` a whole batch has one timestamp.

**Cause.** The ID was the key, the timestamp and the type, so the third record passed for a resend of the first. No column told them apart.

**Fix.** To apply a row's version twice does no harm, and to skip one does. So if only tables take a record whose ID isn't its own, the decoder adds its place in the log, or its offset. The old command is then right as it is.
If other objects take the record too, it is ambiguous until the ID has such a column. `kafka:offset` is new for that.

**Tests.** `TestEachFormOfATombstoneDeletesARowThatMayReturnInItsBatch`, and `TestATableHasItsDatabasesRowsOrIsFlagged`, whose changes all share a millisecond.
