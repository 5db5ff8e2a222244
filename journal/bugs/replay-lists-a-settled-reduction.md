# A replay lists a reduction that has all its rows as incomplete

State: fixed

Found by an independent tester.

## How it showed

`{last: 3, reduce: distinct}` was in `lately_incomplete` for all 88 rows that had three payments, so 90 days of training data looked unusable.

## Cause

The replay judged by the times of an answer's items, and a reduced value has none. `until` and `any` had the same false flag.

## Fix

The replay tells each shard where its history starts. The shard flags a reduction whose window begins earlier, unless it ends at a row no older than that. That also replaces the special case for `latest`.

The first try moved the answer's start up to the history's instead. The comparison with a live cluster then failed: a late event lay before that start, so its row was flagged as if its window had missed it.

Putting the oldest row's time into every answer would have changed the protocol for something that only a replay needs.

## Test

`TestAReductionIsCompleteOnceTheFilesEventsSettleIt`.

## Cost

None.
