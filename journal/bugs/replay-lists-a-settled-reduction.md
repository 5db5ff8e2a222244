# A replay lists a reduction that has all its rows as incomplete

State: fixed

Found by an independent tester.

## How it showed

`{last: 3, reduce: distinct}` was in `lately_incomplete` for all 88 rows that had three payments, so 90 days of training data looked unusable.

## Cause

The replay judged by the times of an answer's items, and a reduced value has none. `until` and `any` had the same false flag.

## Fix

The replay tells each shard where its history starts. If a reduction ends at a row no older than that, its answer gives that start in place of the window's. That also replaces the special case for `latest`.

Putting the oldest row's time into every answer would have changed the protocol for something that only a replay needs.

## Test

`TestAReductionIsCompleteOnceTheFilesEventsSettleIt`.

## Cost

None.
