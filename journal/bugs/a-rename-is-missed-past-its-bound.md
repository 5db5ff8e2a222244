# A renamed field is missed for a multiple of 10,000 records

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). No count is left. The first record that lacks a needed value flags the objects that needed it, under any new name, and the shards
keep that note. Tests: `TestARenamedFieldIsNoticedThroughRestarts`, which now has sessions of 20 records and of one, and `TestOneRecordThatLacksAValueFlagsItsObjectsUntilItIsExplained`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 has it too.

**Steps.** On 4 cores, let a consumer read 12,000 events with `amount` from a topic of 12 partitions, and stop it. Produce 24,000 with `total_amount` in its place, spread over the partitions, and start the consumer.

**Expected.** Incomplete sums, since the manual's bound is 10,000 records.

**Seen,** in 3 of 3 runs. A card's sum is 120 of 360, and complete. The consumer only warns that "a new stream would be refused; this one goes on". With one partition the sum is flagged.
Three backlogs of 8,000 in one partition, with a restart before each, aren't flagged either.

**Cause.** Each `ingest.Decoder` counts by itself, a session has one for each core, and `session.read` in `internal/tools/consume/fetch.go` spreads a poll's partitions over them. So the bound is 10,000 times the cores of all
consumers, and begins again with each session. The session's trial has seen the rename, but `refuseIfNew` marks nothing for an established stream.

A review of [the limits that no fix can remove](../inherent-limits.md) found the case with restarts too. By a reading of the code, a later flag begins at the last restart, and so does the repair that the log names.

**Fix.** A session's decoders share one `renameWatch`, so the bound doesn't grow with the cores. That costs an atomic count for each event and field, and a lock for each ignored member with a similar name. Speed was not measured.

A new session learns how common the field was. At its first event that lacks a field and has a member of a similar name, `recallRenames` in `internal/tools/consume/recall.go` reads the last 100,000 records of its partitions
once more. If the field was common there, and never came beside that member, about 30 new events convince it instead of 10,000. The mark also goes to the shards that had passed the record before the restart.

**Failed try.** At first the earlier records were counted too, so that the count and the mark went back past the restart. An independent tester showed two false flags. A rename that had been rolled back and repaired was flagged again
at each restart. And the partitions are read again one after another, which made a run of an optional field's events that had never happened.

**What that fix left.** Each consumer counts by itself and from its start: about 30 events each for a common field, and up to 10,000 each for a rare one, or after a time with both names. The mark begins with that session's first such event.
An exact count would have to be stored with the stream. Dividing the bound among the consumers would flag healthy streams that have a rare field.

**What ended it.** One record is enough now, so there is no count to share or to store.

**Cost.** A stream with such events pauses for that reading once after each assignment, for at most 30 s. An independent tester measured 25 s with 96 partitions, since the client waited up to 5 s in each
fetch that found nothing. With a wait of 100 ms, the same script took 2.9 s, in one run. `TestASearchDoesNotLetABrokerWaitForNewRecords` checks the wait that a fetch asks for.

**Tests.** `TestDecodersCountTowardARenameTogether` and `TestRecalledEventsFromBeforeAFieldDoNotMakeItLookRare` in `internal/ingest`.
`TestARenamedFieldIsNoticedThroughRestarts`, `TestARestartDoesNotFlagARunAmongEarlierRecords`, `TestARestartDoesNotFlagTheTimeBeforeAFieldCame`
and `TestARestartDoesNotFlagAFieldThatTheMappingHasFollowed` in `internal/proof/e2e`. No test has a shard that is ahead.
