# `round` of a float gives up at a tenth of its range

State: fixed

Found by an independent tester.

## How it showed

`round(mean)` of 10^18, and `round(x / 1, 12)` of a million, were null and incomplete.

## Cause

`truncateFloat` keeps one more digit than the result, by which to round, and parsed them all into 64 bits.

## Fix

It parses only the mantissa, and scales that in 128 bits.

## Test

Six cases of `TestResults`.

## Cost

None.
