# A quiet partition skips new records after a truncation

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** A stream had taken no record of a partition, whose only broker came back with an empty disk and took 30 payments. The answer was 10, complete. By the code, `consume retire` would also have called such a log read.

**Cause.** A first offset, and one after a loss to retention, had no leader epoch. So a truncation showed only while the log was shorter than the offset. A retirement compared only offsets.

**Fix.** Such a position gets the epoch of the leader that listed it. A retirement asks where the shards' epoch ends.
The epoch in that answer is still not read, so two unclean elections while no consumer runs may hide where the logs part. A position's epoch may be one without records, and then a lower one in the answer is healthy.

**Cost.** None measured.

**Test.** `TestAPartitionThatIsCutAndGrowsAgainIsReadFromTheCutThoughNoRecordWasTaken` and `TestAStreamIsNotRetiredIfItsLogWasCutAndHasGrownAgain`.
