# A new stream skips a whole partition

State: fixed

Found by an independent tester, in release 1bcdac62, against Apache Kafka 4.4.

**How it showed.** After DeleteRecords, or retention and a new leader, a stream with `--start` said 0 for 60, complete. Without `--start`, 52 of the 60 became dead letters.

**Cause.** A broker searches only the first segment that has a record from the time on, even if that record is deleted, and then answers -1. The consumer took that for a partition with no later record.

**Fix.** An answer of -1 stands only if nothing has been deleted, nothing is left, or the partition's newest timestamp is earlier. Otherwise the consumer reads the log from its first record. Fills, mirrors and dry runs use the same function.

**Cost.** Three more requests for such a partition when a stream starts, and rarely a scan.

**Test.** `TestRealBrokersOffsetsOfATimeAgreeWithAModelWhateverIsDeleted`.
