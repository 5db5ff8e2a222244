# Answers lacked a run of dead letters, and were complete

State: fixed

**What stands.** Every dead letter flags what it would have updated, whether it is [late](scattered-late-records-leave-a-card-complete.md) or invalid, so no run has to be counted. Only records that the operator has
called junk need ten within 100 offsets, and a new consumer counts those from the topic. Kafka's group holds nothing that a flag depends on. In between, shards kept [a tally](../a-tally-of-dead-letters.md) of each partition's dead letters.
Tests: `TestOneDeadLetterFlagsOnlyWhatItWouldHaveUpdated` and `TestAFloodOfJunkIsFlaggedWithoutTheLastCommit`.

The rest of this file is from before those fixes, and names code and tests that they have deleted.

**Found by** a code review, and by an independent tester who restarted a consumer in the midst of invalid records.

**How it showed.** A connector that was down for 6 minutes, or 99 invalid records in a row, left short answers with no flag. So did 240, with a restart after each 80.

**Cause.** Late records marked nothing. Invalid ones had to number 100 with no valid one between, and the count lived only in the consumer's memory.

**Fix.** Ten rejections within 100 offsets of a partition are a run, whatever lies between them. Invalid records in a run mark their period for all entities. Late ones are marked
as missing for their own entities, as a given-up event is, so the runbook's import ends the flag. The marks are saved before any shard can pass the records.

Marking every late record was rejected. Marks past 2,048 go into a filter, so a steady trickle would in the end flag every entity.

**Across assignments.** The count was in memory, so a restart, a rebalance or a change of the schema began it again. An independent tester sent nine invalid or late records on each side of a restart,
and the answers stayed complete, as in release 18b4357. A consumer now commits a partition's last nine rejections, and its last nine reused IDs, as the metadata of the group's offset (`handover.go`):
each second, before it gives the partition up, and when it stops. The next consumer counts on from them. It doesn't mark again those that were marked. It reads records again only when late ones
become part of a run, to learn their entities, and marks their period if they are gone.

Judging the earlier records again was considered and not built. It can't tell a dead letter from a record that an earlier schema or mapping accepted.

**What that fix left.** The count lacked what the group's last commit lacked: the last second of a killed consumer, or everything if the group was changed, reset or expired, or the earlier consumer was of an earlier release.
Waiting for a commit after each rejection would close the first case, but the group's coordinator could then hold up the stream.

**What ended it.** The count moved to the shards, and then went, since one dead letter is enough.

**Reused IDs.** The first version missed these, since the shards reject them, each at its own pace. `conflicts.go` keeps their offsets until every shard has passed them, and counts a run
across all shards. Their times are marked on their own shards. A mark for one entity would not do, because a shard drops the mark of an ID that it holds.

**Tests** (`internal/tools/backfill`): `TestABacklogOfLateRecordsIsFlaggedForItsEntitiesUntilItIsImported`, `TestATrickleOfDeadLettersFlagsNothing`, `TestARunOfReusedIDsIsFlagged` and
`TestATopicThatGoesWholeToTheDeadLettersIsFlagged`, whose edge moved from 100 to 10. `TestDeadLettersFitWhateverTheirTopicsLimit` has 3,001 letters, and now expects the flag.
Across assignments: `TestAHandoverContinuesTheCountOfARun` in `internal/tools/consume`, and in `internal/proof/e2e` `TestDeadLettersAreFlaggedAcrossARestart`,
`TestLateRecordsFromBeforeARestartAreFlaggedForTheirOwnEntities` and `TestRecordsThatAnEarlierMappingAcceptedAreNoJunk`.

**Cost.** A producer that sends an old day again flags its entities, though they count, since the IDs are forgotten. The `stream` right now allows marks.
A restart no longer ends a run, so a dead letter within 100 records of one is marked too. If it has no readable time, its mark [can cover the repaired period again](a-backlog-that-cannot-be-parsed-lies-outside-the-mark.md). Unmarked letters that were repaired are marked if later ones make them a run, as without a restart.
A rebalance waits up to a second for the commit, if a partition that moves has recent rejections.
