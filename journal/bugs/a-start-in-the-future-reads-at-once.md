# A `--start` in the future reads from the present

State: fixed

Found by an independent tester, at 18b4357, against a broker that imitates Kafka.

## The promise

`docs/kafka.md`: "A new stream starts at the oldest record, or at `--start`."

## Steps

This is a cutover at a time T from direct calls to a topic, whose events have other IDs.

1. Start a cluster in which `card` has a count. Create an empty topic with `LogAppendTime`. Let T be 8 seconds from now.
2. Start `lately consume --topic t --start T`, and wait until it logs "consuming".
3. Before T, save 10 payments of `c1` over HTTP as `requestN`, and produce the same as `rowN`.
4. After T, produce 5 more. Wait for the stream, and ask for the count.

## Expected and seen

Expected: 15, or a refusal of a start that lies ahead.

Seen: 25, complete, with no warning in the log. It showed in 2 of 2 runs, and a start one hour ahead is ignored in the same way.

Control: the same command, started just after T, gives 15.

## Cause

`brokers.offsetsFrom` (`internal/tools/consume/brokers.go`) takes a partition's present end if no record is that late, and `startAt` (`register.go`) lowers `Since` to the present. Nothing
compares a later record with the start. The consumer should wait for that time before it registers, or refuse it.

## Fix

A new stream waits for a start that is up to a minute ahead of the cluster's clock, and refuses a later one. Waiting for any time was rejected: a mistyped year would leave a
consumer that looks alive, and no stream whose lag could show.

`TestAStreamBeginsOnlyOnceItsStartHasPassed` (`internal/tools/backfill`) shows it. It costs `--start now` up to a second, if the consumer's clock is ahead.
