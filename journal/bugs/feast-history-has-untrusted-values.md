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

## Test

`TestFeastServesWhatItWasTrainedOn`.

## Cost

A second file, and `feast apply` after each replay.
