# One old imported event makes a replay call short windows complete

State: fixed

Found by an independent tester.

## How it showed

An export of 45 days' arrivals had one transfer that was imported 60 days after its time. With `--sent`, 30 of 46 rows were short and not in `lately_incomplete`.

## Cause

The replay took the time of its oldest imported event as the moment from which the files have everything. One old event doesn't show that.

## Fix

That moment is always the first arrival. Whoever has a whole earlier history says so by giving its events their own times as arrivals.

## Test

`TestAnOldImportedEventMakesNoWindowComplete`.

## Cost

A replay that begins with a whole backfill lists its first window unless the arrivals are set so.
