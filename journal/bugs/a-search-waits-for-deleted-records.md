# A search for deleted records holds a small stream up for 30 s

State: fixed

Found by an independent tester. Release 18b4357 doesn't have it.

**Steps.** Run `lately consume --rename gross=amount` on 2 partitions with 200 events. Let retention empty one partition. Restart the consumer, or apply a schema. Send an event without `gross`.

**Seen,** in 4 of 4 runs. The event counted after 30 s.

**Cause.** `readStartAgain` in `internal/tools/consume/trial.go` waited for records that the brokers had deleted, until `maxSearch` passed. `hasBrought` read in the same way. Only `recall` left those offsets out.

**Fix.** `readAgain`, which all three use, leaves them out.

**Test.** `TestASearchDoesNotWaitForDeletedRecords` in `internal/tools/consume`.
