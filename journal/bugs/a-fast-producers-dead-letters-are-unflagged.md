# A run of dead letters from a fast producer leaves answers complete

State: fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Use a topic with Kafka's default timestamps, which are the producers'. Run `lately consume --dead-letter dead` until it is current. Produce 5 events of one card. Then produce 300 in a row whose `time` and
record timestamp are both 90 s ahead, as from a machine with a fast clock.

**Expected.** The 300 are a run, so the consumer logs an error and answers are incomplete.

**Seen,** in 4 of 4 runs. All 300 are dead letters, as `too_early`. The count is 5, and complete, and no error is logged. If the records bear the true time, as under `LogAppendTime`, the same dead letters are flagged.

**Cause.** The event agrees with its own record's timestamp, so `timeliness` in `internal/tools/consume/read.go` passes it, and the shard rejects it. `Feed.settle` in `flush.go` marks a shard's late rejections and counts
its conflicts, but lets `TooEarly` fall under `case isRejection(outcome)`, which does neither. So nothing bounds how many events go missing without a flag.

**Fix.** A shard's `too_early` counts towards a run together with its conflicts (`conflicts.go`). The event's own time is wrong, so the mark begins 10 minutes before its partition's clock, as for any record that can't be read.

**Test.** `TestARunFromAProducerWithAFastClockIsFlagged` in `internal/proof/e2e`.

**Cost.** Such a run makes its shards' answers incomplete until a repair.
