# A resent check that also has `exclude_event` counts too few

State: fixed

Found by an independent tester, before the code was released.

## Steps

1. Start three nodes. `card` has a counter with `keep: 2h`. Save 100 events of other cards.
2. Restart one node with `--memory 64KiB`, so that the shards refuse events.
3. On one card, send ten checks that save after, one after another. Each asks for the count twice: plainly, and with `exclude_event`. The plain answers are 1 to 10, and each event is `unknown`.
4. Send the first check again.

## Expected

The plain answer is 10. A primary counts the events that earlier checks have counted, and only a question with `exclude_event` may leave the later ones out.

## Seen

It is 1, from the primary, complete and with no flag (5 of 5 cards).

Two variants give 0, so that the answer lacks even the check's own event, and is complete:

- The first try's time is 299 s ago, and the resend, 4 s later, has the present time (5 of 5).
- 20 changes of the schema come between the tries (2 of 2 runs). With 5 it passes.

Control: a resend with only the plain question gets 10. It is a regression: 18b4357 and 079a61c give 10, and 18b4357 passes both variants.

## Cause

Since [the fix for two moments](answers-from-two-moments.md), one query answers both kinds. `leaveOutOwn` (`internal/engine/overlay.go`) stops judging at the first update with the event's ID, and `countLeftOut` then judges that one update and no later one.
In the variants that update is the first try's, which is too late or unreadable by now, so nothing is added. `cover` has also set `lacksPending` before `countLeftOut` finds an update unreadable.

## Fix

At the mark, the read counts as a plain query does, and decides again whether it lacks pending events. The first test of the joined query had the short answers as its expected ones: it took "one moment" to mean "exactly one more".

**Tests.** `TestOneReadAnswersWithAndWithoutTheEvent` and `TestAResentEventCountsThoughItsFirstTryCannot` in `internal/engine`.
