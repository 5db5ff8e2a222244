# A restore's gap closes without the events whose records have become invalid

State: fixed

Found by an independent tester.

**Steps.** Run a consumer with `--carries-all-events` and `--dead-letter`, and take a backup. Save 1,000 events, which are in the topic too. One in 20, all of one card, has no `merchant`. Add `require: [merchant]`.
Lose the cluster, restore it, apply the schema, start the consumer, run `vouch --streams`, and wait 11 minutes.

**Expected.** The card's count is 50, or incomplete.

**Seen,** in 3 of 3 runs, one of them with a new field that the values don't fit. 0 and complete, with 50 dead letters and no error.

**Cause.** Outside a run, an invalid record marked nothing. The shards were asked whether a restore may have lost a late record's event, but not an invalid one's.

**Fix.** `doubtLostEvents` in `internal/tools/consume/restored.go` asks the shards about the time of each invalid record, once for each minute. If a restore or a recovery may have lost events then, the record is marked as a run is,
and the error names the period to repair. That doesn't depend on the kind of error, so it covers a consumer that follows a restore before the newer schema is applied.

**Failed try.** At first a record with no readable time was judged by its timestamp. `TestAStreamGivesTheRightNumberToo` then found streams flagged for garbage that no schema accepts.

**Cost.** A record of the lost period that was invalid from the start can't be told from those, so it too makes a repair necessary.
An independent tester showed that with one record without a key, under a schema that had never changed. A restored cluster can't know that, so this is [a limit](../inherent-limits.md). A stream with invalid records sends each shard about one query a minute.

**Later.** Every invalid record now marks its own entities, so under rules 7 this holds [only for one that names none](../one-test-of-the-whole.md#what-it-found).

**Tests.** `TestAnEventThatARestoreLostIsFlaggedIfItsRecordIsInvalid` and `TestAnInvalidRecordFromAfterARestoreLetsItsGapClose` in `internal/tools/backfill`.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
