# Feast's history gives incomplete values as plain numbers

State: fixed

Found by an independent tester.

## How it showed

A card had 150 payments, of which its sequence keeps 100. The true median is 75.5. Feast gave `None` online, and 100.5 from history.

## Cause

A replay writes an incomplete value, and names it in `lately_incomplete`. The example gave Feast that file as it was, and Feast drops the column.

## Fix

The feature view's source is a copy with null for each such value, which `feast apply` makes. An option of `lately replay` would have done the same, but whoever forgot it would train on wrong numbers with no sign.

The test's own history began ten minutes before its rows, so it had compared incomplete values. It now begins 100 days before.

## Expired and arbitrary rows

A second tester asked the history about a moment a day after a card's last payment. It said 3 attempts in the last hour, and the online store 0. Feast takes a card's latest row of any age, and any one of several rows with one time.

The copy now follows each row with a null row one millisecond later, so a value stands only for the moment at which it was computed. It numbers the rows in Feast's `created_timestamp_column`, so the last of one time wins, and it keeps only saved events.
A `ttl` was the obvious fix. But Feast's SQL stores round it down to whole seconds, where 0 means for ever; a window can move within one second; and its file store drops a training row that has no match, where the user should see null.

A third tester found two faults in that fix. The null row first came a microsecond later, and a replay cuts times to the millisecond, so training on a database's own times got only nulls.
And the file store still dropped a training row from before its card's first event. Each card now has a null row in 1970, and a null row loses to an event of the same time.

## Test

`TestFeastServesWhatItWasTrainedOn`.

## Cost

A second file with twice the rows, and `feast apply` after each replay.
