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

**Still open.** Each consumer counts by itself, and begins again with each session. That needs the count to be stored with the stream, or to be made again from the records before the session's start.

**Test.** `TestDecodersCountTowardARenameTogether` in `internal/ingest`, and for the rest `TestKnownARenamedFieldIsNoticedThroughRestarts` in `internal/proof/e2e`.
