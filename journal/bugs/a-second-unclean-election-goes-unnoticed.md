# A second unclean election goes unnoticed, if no record was read since the first

State: fixed

Found by seed 32 of `TestAStreamGivesTheRightNumberToo`, once payees had changed what it draws.

**Steps.** An unclean election cuts a partition at offset 5, and the consumer takes the shards back. Before any new record, another cuts it at 4. Two records then arrive before a consumer looks.

**Seen.** The record at offset 4 was skipped, and its card counted 1 in place of 2, complete.

**Cause.** A shard that went back forgot its leader epoch. Without one, a truncation shows only in a log that is shorter than the shard's offset.

**Fix.** The shard keeps the epoch whose end gave the cut. After another truncation that epoch ends sooner.

**Test.** `TestASecondUncleanElectionShowsThoughNoRecordWasReadSinceTheFirst`.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
