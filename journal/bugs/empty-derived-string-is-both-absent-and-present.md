# A derived `''` is absent for objects, but present for other derived fields

State: fixed

Found by an independent tester.

## How it showed

With `reason` derived as `c ? 'large' : ''` and `suspect` as `reason != null`, three small payments counted for `where: {suspect: true}`, and none for `where: {reason: {exists: true}}`.

## Cause

A later field read the earlier one's register, in which the literal was present. Only the conversion to a field made it absent. A reduction's `of` counted it as a value for the same reason.

## Fix

An expression that has an empty literal and gives a string ends with a step that turns `''` into null.

Compiling the literal itself as null was the obvious fix. But `coalesce(country, '') != 'US'` would then have changed from true to null for an event without a country, in rules that are right today.

The first fix made that mistake across two fields. An independent tester upgraded a cluster with `small: reason != 'large'`, and its counter of small payments then took 0 of 5, trusted.
So later fields see null only in a test for null and in `coalesce`, and compare `''` as before.

Senders derive fields and the log holds the results, so copies of two releases still apply an entry alike. Until a sender is upgraded, it derives the old value.

## Test

`TestAnEmptyDerivedStringIsAbsentForTheFieldsBelowIt`, `TestTheFieldsBelowAnEmptyDerivedStringCanCompareIt`, and two cases of `TestResults`.

## Cost

`reduce: distinct` no longer counts `''` as a value.
