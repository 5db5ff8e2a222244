# After an outage, a busy shard's checks wait half of their timeout for good

State: fixed

Found by a benchmark on 465 machines.

**How it showed.** One client's packets were up to a second late for 30 s. For the remaining minute, 46% of its checks took 0.9 to 1.2 s, and the rest about 15 ms. Their timeout was 2 s, and none failed.

**Cause.** Checks that save after queue for their shard's primary, and a new one joins any queue that exists. The oldest goes as a probe, and its answer releases the rest. After half of its timeout a check moves to the queue for any copy.
`Client.deliver` released the queue that the probe belonged in at the time of its answer. The oldest check was always about to move, so that was the other one. A client with many checks for one shard, such as a gateway, then never emptied the first.

**Wrong guess.** A node also holds the check of a sender that its roster lacks for half of the timeout. We read that code first, and found nothing.

**Fix.** A primary's answer to a rerouted read also releases the reads that wait for the primary.

**Test.** `TestAQueueOfChecksEndsOnceItsPrimaryAnswersAgain` in `internal/proof/sim`. The run on real machines was not repeated.
