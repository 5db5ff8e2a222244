# A renamed field is missed for a multiple of 10,000 records

State: partly fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** On 4 cores, let a consumer read 12,000 events with `amount` from a topic of 12 partitions, and stop it. Produce 24,000 with `total_amount` in its place, spread over the partitions, and start the consumer.

**Expected.** Incomplete sums, since the manual's bound is 10,000 records.

**Seen,** in 3 of 3 runs. A card's sum is 120 of 360, and complete. The consumer only warns that "a new stream would be refused; this one goes on". With one partition the sum is flagged.
Three backlogs of 8,000 in one partition, with a restart before each, aren't flagged either.

**Cause.** Each `ingest.Decoder` counts by itself, a session has one for each core, and `session.read` in `internal/tools/consume/fetch.go` spreads a poll's partitions over them. So the bound is 10,000 times the cores of all
consumers, and begins again with each session. The session's trial has seen the rename, but `refuseIfNew` marks nothing for an established stream.

A review of [the limits that no fix can remove](../inherent-limits.md) found the case with restarts too. By a reading of the code, a later flag begins at the last restart, and so does the repair that the log names.

**Fix.** A session's decoders share one `renameWatch`, so the bound doesn't grow with the cores. That costs an atomic count for each event and field, and a lock for each ignored member with a similar name. Speed was not measured.

A new session makes the count again. At its first event that lacks a field and has a member of a similar name, `recallRenames` in `internal/tools/consume/recall.go` reads the last 100,000 records of its partitions
once more. So it knows that the field was common, about 30 events convince it, and the mark goes back past the restart. Earlier events count only from the field's first arrival in their partition,
or a field that the schema or a producer has just got would look renamed in all of them. The mark also goes to the shards that had passed the record before the restart.

**Still open.** Each consumer counts by itself: about 30 events each for a common field, and up to 10,000 each for a rare one. A field that has not come in the records that are read again is counted from the restart.
An exact count would have to be stored with the stream. Dividing the bound among the consumers would flag healthy streams that have a rare field.

**Cost.** A stream with such events pauses for that reading once after each assignment, for at most 30 s. If a flagged period was repaired without a change of the mapping, a restart can flag it again
while it is among those records. The pause was not measured.

**Tests.** `TestDecodersCountTowardARenameTogether`, `TestRecalledEventsFromBeforeAFieldDoNotMakeItLookRare`, and for the rest `TestKnownConsumersCountTowardARenameTogether`, in `internal/ingest`.
`TestARenamedFieldIsNoticedThroughRestarts`, `TestARestartDoesNotFlagTheTimeBeforeAFieldCame` and `TestARestartDoesNotFlagAFieldThatTheMappingHasFollowed` in `internal/proof/e2e`. No test has a shard that is ahead.
