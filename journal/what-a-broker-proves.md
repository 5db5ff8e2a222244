# What a broker's answer proves

The consumer had met only an imitation of Kafka. Against Apache Kafka 4.4, testers found three answers that it took for more than they say:
[an offset of -1](bugs/a-new-stream-skips-a-partition.md), [a high watermark that stands still](bugs/hidden-records-leave-a-stream-current.md), and [an offset without its epoch](bugs/a-quiet-partition-misses-a-truncation.md).
Now one function, in `offsets.go`, reads every list of offsets, and -1 leaves it as an error that each caller has to resolve.

## The end of a partition

| Option | Outcome |
| --- | --- |
| Give no end to a partition with fewer replicas in sync than its minimum | The tester's proposal, not built. It needs the right to read the topic's settings. It flags producers with `acks=all`, whose records are refused and not hidden. And it misses the 30 seconds for which a stuck follower stays in sync. |
| **Ask for the end of the leader's log** | Chosen. A request with the replica ID -2 gets that, with the same rights. The tester's case shows a lag of 75.7 s after 75 s, and a short partition with nothing hidden stays current. |

A clean election may cut the log back to the high watermark, so only that is still used to look for losses. For the same reason a later, lower end replaces an earlier one that no reader will reach.

**A wrong guess.** At first a partition needed both answers. On real brokers a new leader gives no high watermark until that has reached its epoch's start, which it never does while too few replicas are in sync. The stream had read everything, and its lag grew for all 90 seconds of the test. The log's end is now enough.

## Whether the leader is still one

A leader that is cut off from its controller goes on answering under its old epoch. Asking its followers for their offsets would show that, but other vendors' brokers may refuse a question to a follower, and their streams would then never be current.
Every broker answers for metadata, so the consumer asks three, and wants one that isn't the leader to agree. That leaves a leader which is cut off together with a follower and the consumer.

## The first record from a time on

Scanning after every -1 would read a whole partition for each `--start now`. The newest timestamp, which brokers give from Kafka 3.0 on, proves in one request that there is no later record.
The search is repeated after that question, or a record that came between the two would cause the scan after all.
