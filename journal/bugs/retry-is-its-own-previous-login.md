# A retry with a later time is its own previous login

State: fixed

Found by an independent tester.

## How it showed

A sequence kept `id`, `city` and an age that is derived from `time`. The retry of a first login from Lagos, stamped anew, got itself as `previous` and `known_city: true`, trusted. So did a replay.

## Cause

A retry looks for its own row by comparing every column with the event. The age differed, so the row passed for another event's, although its `id` was equal.

The search also covered only the rows that the reduction read. A login between the two tries could end `latest`, `any` or `last` first, and the retry then got another past than its first try, with no flag.

## Fix

Columns that are derived from the time are not compared, and equal IDs settle the matter. The question's bytes are as before, so clients and nodes of both releases understand each other.

A retry that finds no matching row in its own millisecond now searches the rows before it, as far back as IDs are remembered, and is flagged if it finds one or runs out of its budget. A retry with its first time is not affected.

## Test

`TestARetryIsFlaggedUnlessItGetsThePastOfItsFirstTry`.

## Cost

A retry looks up the rows of one more millisecond. One that is stamped anew may read about 150 µs more.
