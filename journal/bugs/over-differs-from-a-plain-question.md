# `over` gives 0 for a missing member, and counts an excluded event

State: fixed

Found by an independent tester.

## How it showed

For a payment with no device, `member: device` gave null, but the same question over the card's accounts gave 0. So "no account knows this device" was true, and trusted.

A review with `save: no` named a payment by its ID and card. The spend over the card's accounts with `exclude_event` included the payment, with no flag.

## Cause

Each member got null, and the reduction took that for no rows. And only the entities that the event names were asked whether they hold its ID.

## Fix

A hop whose question can't be asked has the answer of the plain question. In a check that saves nothing, the members' queries bring the event's ID, as those of the first round do.

The oracle had the first mistake too, and now follows the manual.

## Test

`TestAHopTreatsAMissingMemberAndAnExcludedEventAsAPlainValueDoes`, and `TestReplayedHopsAndPeriodsAgreeWithTheOracle`.

## Cost

About 20 bytes and one lookup for each member of such a review.
