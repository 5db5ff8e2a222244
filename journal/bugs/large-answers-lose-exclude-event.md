# In a burst of large answers, `exclude_event` fails on a healthy cluster

State: fixed

Found by an independent tester. It came with the fix for [answers from two moments](answers-from-two-moments.md), and 18b4357 doesn't have it.

## Steps

1. Start three nodes with three shards, and a gateway. A card has a counter, and a sequence of one string field with `limit: 10000`.
2. Save 5,000 events with 100 bytes in that field on one card.
3. Send 50 checks at once through the gateway, six times over. Each saves a new event first on that card, and asks for the count and the last 5,000 items, both with `exclude_event`.
4. Meanwhile, four callers send such checks for fresh cards, and ask only for the count.

**Expected:** every answer is complete and leaves its event out, since no acknowledgement is lost and no event is sent twice.

**Seen:** 12, 7 and 17 of 300 large checks in three runs count their own event. They are incomplete, with the reason that the event was already saved.
In two runs a small check of a fresh card also got an incomplete 1 in place of 0. No retry can get the answer. With `save: after`, or before that fix, all answers are complete.

## Cause

`Applier.answerBefore` (`internal/engine/readbefore.go`) gives no answer once one `Apply` has given 16 MiB, for whichever callers and shards. `Proposal.Reads` (`internal/requests/answerinlog.go`) asks for none
while the connection has over `MaxRequestBytes` unsent, and a gateway's callers share that connection. The event is applied all the same, so the read that follows can't leave it out.
The steps don't show which of the two limits was reached. `docs/guarantees.md` names neither.

**Fix.** The change that caused it [was undone](answers-from-two-moments.md), which brings that lesser bug back.

**Test.** `TestALargeAnswerExcludesAnEventThatIsSavedFirst` in `internal/proof/e2e` has one large answer only, and passed with the bug. No test has the burst, since the code that failed is gone.
