# After a restart, a record of an unknown schema holds a stream up for minutes

State: fixed

Found by an independent tester. The search for [a partition's last event](a-backlog-that-cannot-be-parsed-lies-outside-the-mark.md) brought it, and no release has it.

**Steps.** Let 12 partitions each have 1,000 dead letters whose schema the registry lacks, with a registry that replies in 20 ms. Restart the consumer. Send each partition one more such record, and a sound event.

**Seen,** in 2 of 2 runs. The sound events didn't count after 4 minutes.

**Cause.** The search asked the registry again for each earlier record, one call at a time. `maxSearch` applies to each search by itself, and only between two fetches.

**Fix.** Every reading of earlier records goes through `Registry.ForSearch` in `internal/ingest/registry.go`, which remembers a missing schema for up to a minute. New records still ask each time, so a schema that has just been
registered is found. The same steps now take 0.8 s and 26 calls.

If the records name many different missing schemas, the searches together wait about 10 s in a minute for those, and then pass over any record whose schema isn't cached. Such a record may be the partition's last event,
so the first one's timestamp stands in if no event is found. With another ID in each of the 12,000 records, the steps took 10.8 s. A registry that is down ends a search at its first call, and the consumer waits for it, as before.

**Cost.** Past those 10 s a mark may begin earlier than it need, the watch for renames learns from fewer records, and a consumer may ask for `--verbatim` again.

**Tests.** `TestOnlySearchesRememberThatASchemaIsMissing` and `TestSearchesStopWaitingForMissingSchemasForAWhile` in `internal/ingest`, `TestARecordThatASearchPassedOverStandsInForTheEarlierEvent` in `internal/tools/consume`,
and `TestASearchAsksOnceForASchemaThatTheRegistryLacks` in `internal/proof/e2e`.
